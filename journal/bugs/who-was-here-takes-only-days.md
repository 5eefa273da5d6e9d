# "Who was here?" takes only days and saved zones, and omits the time of leaving

- State: fixed
- Kind: console
- Found by: trying the console as officers would
- Test: `panel.test.ts`

It now takes minutes and hours, and the water on the screen. Each row has the MMSI and both times.
