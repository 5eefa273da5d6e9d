# A takeover still changes how some craft is shown, for over 24 s, in about one small world in eighty

- State: open
- Kind: picture
- Found by: small worlds, played with and without a takeover
- Test: `TakeoverWorldsTest.soDoesOneInWhichACallIsClose`

`harbor-watch worlds --seed 5001 --worlds 2000 --variant takeover` finds 44 that differ. Of the first 600, 9 differ, as under 0.7.0, and 17 have a long double, against 11 with no takeover.
The doubles that were looked at are long hulls that give two plots.

A row has no room for a track's scans, its trail or its tie to a whole, so those are learnt again. [Presuming](passing-boats-drop-from-live-after-takeover.md) what they said of live tracks
mended the common case, but not these, which were not traced one by one. A longer row would most likely be needed, and was not tried.

0.10.0 has [that row](../memo.md). Of 1,000 worlds from seed 5001, 22 differed before and 14 after. In 12 of those 14, a craft is live in one run and unconfirmed in the other.
What a takeover still forgets is the trail, the three models apart from their mixture, each sensor's delay and progress, the strays of a run, and the census.

Under 0.11.0, 10 of the first 600 differ. Eight were shrunk and read:

| worlds | what differs |
| --- | --- |
| 5005, 5092 | Of two boats side by side, one is unconfirmed in both runs, but not the same one. |
| 5096, 5129 | A turning flight under a slow radar takes another plot. It is the run with the takeover that follows the flight. |
| 5161, 5306, 5358 | A named ship is unconfirmed in the plain run, and live after the takeover. |
| 5380 | A relay repeats a message from before the takeover, which is then taken for new. Of these, only this picture is the worse for it. |

Keeping a track's last odds and all its hits in the memo changed none of the ten. Nor did writing the notes at once after a slow transponder's fix. Neither was kept.

Before 0.13.0, 11 of the first 600 differed. Six changes were tried on those 600:

| change | worlds mended |
| --- | --- |
| A track with no plot for 30 s is no longer held to the pace of the patch that it has left. A new tracker never knew that patch. **Kept.** | 5306 |
| Hand the whole table of relayed messages to the new tracker, as the most that committing them could gain. It is 2 MB a shard. | 5380 |
| Keep each transponder's receivers in its notes. | None |
| Keep a sensor of which only the period is known. | None |
| Take a sensor to have been flowing before the takeover. | None |
| Write the memo at each fix of a slow transponder. | None |

So ten are left. In 5358, a fix that comes just after the takeover is not heard on its track; why is not known.

With [the rule for close tracks](../two-only-while-shown-two.md), nine differ, and three of the 600 have a long double, where eight had.

## What is not carried over

A probe copied each field of the old tracker into the new one, for the 42 of 1,500 worlds from seed 5001 in which any craft differed, those of a radar's former site too. With all fields, 38 agreed.
It then left out one at a time. A world can need several.

| state | worlds that need it |
| --- | --- |
| Each sensor's delay and progress, and the sensors that have fed no settled track | 12 |
| A track's scans beyond the last 16, and since its last memo | 7 |
| The three models apart from their mixture | 6 |
| The trail; the last raw plots | 4; 4 |
| A track's patch; the patches since the last snapshot; a run of dissenting fixes | 2 each |

[The delays and relays are now kept](takeover-forgets-sensors-links.md). Of the 23 of those worlds that `worlds` counts, that left 18. Presuming each sensor's progress too mended one more. It was not kept, since a radar that had just failed would be charged misses.
The rest changes with every plot, and would have to be in every row. [That was measured](../memo.md) at 25.5 bytes a report against 7.1, without the trail.
