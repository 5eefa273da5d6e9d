# A nameless boat is unconfirmed for as long as a ship with no echo keeps station within ten of its plots' errors

- State: open
- Kind: picture
- Found by: an independent test of the picture
- Test: `NamedShipsLiveOnceTest.aBoatAndAYachtWithNoEchoThatSailsAbeamAreBothLive`

It came with [the rule for close tracks](../two-only-while-shown-two.md). One ship under [a misaligned radar](misaligned-radar-over-few-ships.md) gives the same two tracks.
The rule was kept, since that double breaks a promise, and this boat is still on the screen. Lists of live tracks lack it, though.

Asking whether the radar has passed its test of alignment does not help, since most of the misaligned ones had. Left to try: ask how strong the evidence of that test was.
