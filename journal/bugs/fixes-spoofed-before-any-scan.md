# A ship is shown twice if its fixes were already far off when a radar first saw it

- State: open
- Kind: picture
- Found by: `harbor-watch worlds --with spoofed-fixes`
- Test: `TransponderTest.aShipWhoseFixesAreFarOffFromTheFirstIsLiveOnce`

The fixes lie up to 50 km from the echo, and were never on it. A boat with no echo, and a nameless ship elsewhere, give the same reports and are far commoner.
[Fixes that trail the echo](fixes-false-before-any-scan.md) are now doubted. The only cure for the rest is to leave every boat with no echo unconfirmed under radar, which was not done.

Doubting an unseen ship when a nameless track within 2.5 km has its velocity was tried. It mended none of nine spoofed worlds, and cost 0.03 points of live time. The index searches no further.
