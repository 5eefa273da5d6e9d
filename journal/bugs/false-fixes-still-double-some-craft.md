# A craft with false fixes can still be live twice if it shares its identity, or if its false track goes on getting plots

- State: open
- Kind: picture
- Found by: `harbor-watch worlds --with drifting-fixes`, and the scenario `faulty-transponders`
- Test: `BrokenWorldsTest.soIsOneWithASecondFault`

[One echo now bears out one live track](../one-echo-one-track.md). That cures fixes that creep away or freeze at the berth, a flight with two identities, and a ship that a relay repeats too.

| of 200 worlds from seed 880001, with a craft live twice | 0.10.0 | before these seeds were read | now |
| --- | --- | --- | --- |
| `drifting-fixes` | 56 | 13 | 11 |
| `frozen-fixes` | 29 | 11 | 11 |
| `spoofed-fixes` | 35 | 20 | 21 |
| no false fixes | 5 | 5 | 5 |

Rivalry by pair came after these runs. Of 200 other worlds, from seed 9910001, it left 13 of 19, which were not traced.

Some of the rest are [unavoidable](fixes-false-before-any-scan.md). These are not known to be:

| cause | world |
| --- | --- |
| Two craft share the identity. `Rivalry` now judges them pair by pair, but `Inquiries` does not, so this may remain across shards. | none run |
| The false track goes on getting plots, from the other end of a hull or from a rough radar. `Partings` asks whether scans see it, and should ask whether one scan sees both. | 770152, 770198 |
| The ship's echo had a track of its own before its first fix, and was never tied to it. | 880055 |

