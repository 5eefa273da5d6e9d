# A ship was shown twice if its fixes came only by a late relay when a radar first saw it

- State: fixed
- Kind: picture
- Found by: `harbor-watch worlds --with drifting-fixes`
- Test: `TransponderTest.aShipThatOnlyALateRelayHearsIsLiveOnce`

The fixes and the echo were then never in one place. Now [the rule for close tracks](../two-only-while-shown-two.md) has a named track unconfirmed if no scan has ever seen it, and it keeps station up to 130 s astern of a nameless one.

A real boat with no echo that does so is unconfirmed too. The test of that side asked for two live tracks, and now asks for one live and one unconfirmed (`TransponderTest.aBoatWithNoEchoIsShownAsternOfANamelessShip`).
[Fixes that lie elsewhere](fixes-spoofed-before-any-scan.md) still double their ship.
