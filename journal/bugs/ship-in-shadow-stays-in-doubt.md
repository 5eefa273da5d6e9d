# A ship stays unconfirmed in a radar's shadow, or loses her name, if a nameless boat first shows as her echo ends

- State: open
- Kind: picture
- Found by: variants of a test
- Test: `ShadowTest.andSheIsLiveIfTheBoatFirstShowsAsSheGoes`

A ship whose fixes are led slowly away from her echo gives much the same reports, and [one echo bears out one live track](../one-echo-one-track.md). So she stays in doubt for as long as the boat has a track.

[A boat that scans have seen with her](../next-fix.md) is remembered. That is not enough where the boat is within 50 m, where scans are 10 s apart, or where her fixes state no error or come minutes apart.
Of 1,500 scenes with such things mixed in, the boat bears her name for over 15 s in 121, where it did in 169. She is in doubt for over a minute in 224, where she was in 321.
