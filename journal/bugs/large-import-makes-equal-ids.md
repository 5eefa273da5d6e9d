# Importing some thousand zones without ids gave two of them one id, and blamed the file

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `orders.test.ts`

An id had the Latin letters of the name and four random characters. It now has 64 random bits.
