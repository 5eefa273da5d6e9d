# A craft with false fixes can still be live twice if a second fault hides that its echo is its own

- State: open
- Kind: picture
- Found by: `harbor-watch worlds --with drifting-fixes`, and the scenario `faulty-transponders`
- Test: `BrokenWorldsTest.soIsOneThatIsMixedUpWithAnotherEchoOrCraft`

[One echo bears out one live track](../one-echo-one-track.md), and [rivals are judged by pair](../rivals-by-pair.md), across shards too. Each effect befalls 70% of a world's named craft.

| worlds with a craft live twice | of 200 from seed 880001, under 0.10.0 | of 300 new ones from seed 7730001, now |
| --- | --- | --- |
| `drifting-fixes` | 56 | 9 |
| `frozen-fixes` | 29 | 6 |
| `spoofed-fixes` | 35 | 10 |
| no false fixes | 5 | 1 |

At least nine of those 25 are [unavoidable](fixes-false-before-any-scan.md): no scan saw the craft while its fixes were true, or none for minutes as they turned false. Two are the world that breaks anyway.
The rest have no one cause, and are not known to be unavoidable:

| cause | worlds |
| --- | --- |
| The false track lives on one end of a long hull, and scans see both tracks. In the first world that lasts 12 s, until a scan sees the echo alone. | 770152, 7730038, 7730170 |
| The echo's new track begins out of reach, or with a wrong velocity. | 7730249, 7730052 |
| The fixes come true again, and the false track is live until the next of them. | 7730151 |
