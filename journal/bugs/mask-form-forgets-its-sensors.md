# Unticking and ticking a radar mask made it cover every sensor

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `masks.test.ts`

The list of sensors was kept only in the zone's property, which the tick cleared. The form now keeps what was typed. It also names any entry that matches no sensor which has been heard.
Such an entry is still saved, since a mask may be drawn before its radar is connected.
