# An acknowledged call of distress is out of sight behind the alerts that wait

- State: fixed
- Kind: console
- Found by: trying the console as officers would
- Test: `storm.test.ts`

The list puts all that waits first, so behind 200 alerts an open emergency was row 201. Acknowledged calls, and texts that mention distress, now also have a strip of their own under the list.
