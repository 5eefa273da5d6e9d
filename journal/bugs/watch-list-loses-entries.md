# Two supervisors who add to a watch list at once lose one entry

- State: fixed
- Kind: data
- Found by: an independent test of the console
- Test: `orders.test.ts`

See [the zones' account](zone-save-undoes-colleague.md). After a 412 the console makes its change again, to a fresh copy. It refuses to
replace another reason for the same ship. Remove ignores the second half of a double click, entries past the 200th can be listed, and an
expired one says so.
