# A craft with false fixes is still live twice more often than one with true fixes

- State: open
- Kind: picture
- Found by: `harbor-watch worlds --with drifting-fixes`, and the scenario `faulty-transponders`
- Test: `BrokenWorldsTest.soIsOneWhoseOwnTrackFollowsItsFalseFixes`

[One echo bears out one live track](../one-echo-one-track.md), and [rivals are judged by pair](../rivals-by-pair.md), across shards too. Each effect befalls 70% of a world's named craft.

| worlds with a craft live twice | of 200 from seed 880001, under 0.10.0 | of 300 new ones from seed 7730001, before the four cures below |
| --- | --- | --- |
| `drifting-fixes` | 56 | 9 |
| `frozen-fixes` | 29 | 6 |
| `spoofed-fixes` | 35 | 10 |
| no false fixes | 5 | 1 |

At least nine of those 25 are [of another kind](fixes-spoofed-before-any-scan.md): no scan saw the craft while its fixes were true, or none for minutes as they turned false. Two are the world that breaks anyway.
These causes were then mended, and their worlds are in `BrokenWorldsTest`:

| cause | cure | worlds |
| --- | --- | --- |
| The false track lived on its own hull's plots, so scans saw both tracks. | `Twins` contests a named track when one hull has fed it and a nameless one, and the fixes no longer lead there. | 770152, 7730038, 7730170 |
| A lost echo was sought only as far off as its radar's mean error. | The search goes by the error's long axis. | 7730249, 7730052 |
| The false fixes fell on the track of a second ship with that identity, which had just gone. | That track begins anew, as a successor. | 7730128 |
| A true fix on the craft cleared the false track's doubt. | It stays in doubt until it is heard itself. | 7730151 |

After that, 300 new worlds from seed 7760001 gave **8, 5 and 9**, and 1 with no false fixes.

The rest are not known to be unavoidable. In the test's two worlds, the craft's own track takes a jump of its fixes for a manoeuvre, and the echo has no track for a minute.

With [the rule for close tracks](../two-only-while-shown-two.md), the worlds from 7760001 give 7, 3 and 8. In most, the two tracks lie 0.3 to 46 km apart, and no scan has seen the named one for over a minute, or ever.
Doubting such a track beside any newer nameless one of its velocity mended one of fifteen, and was not kept.

Doubting an unseen ship within 2.5 km of any nameless track of its velocity mended none of the 9 and 9 in 300 spoofed and 300 drifting worlds from seed 2100001.
