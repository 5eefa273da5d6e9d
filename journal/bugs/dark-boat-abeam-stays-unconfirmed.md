# Under radars that were known to be aligned, a nameless boat was unconfirmed while a ship with no echo kept station within ten of its plots' errors

- State: fixed
- Kind: picture
- Found by: an independent test of the picture
- Test: `NamedShipsLiveOnceTest.aBoatAndAYachtWithNoEchoThatSailsAbeamAreBothLive`

It came with [the rule for close tracks](../two-only-while-shown-two.md). One ship under [a misaligned radar](misaligned-radar-over-few-ships.md) gives the same two tracks, and the rule never asked whether the radar could be one.

The doubt now ends if a second radar feeds the boat's track, or if its radar has passed the test of alignment and has reported for 30 s. Two other named ships in view are enough for that test.
Passing it was not enough by itself, since most of the radars that were 1.5° off had, while they were still learning their bias. Of 800 coasts under such a radar, the same two have a long double as before.

The first test had one radar and no other ship. [That cannot be mended](lone-dark-boat-abeam-stays-unconfirmed.md).
