# A zone's radius that was typed as 185.2 was saved as 2185

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `orders.test.ts`, "a radius that is typed key by key keeps its point"

The form wrote the number back into its field at each key. At "185." that dropped the point and put the caret first. The tests had filled the field in one go, which hid it.
The field now keeps what is typed. The other fields for numbers are read only when they are left.
