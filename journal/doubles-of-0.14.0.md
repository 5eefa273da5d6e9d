# The long doubles that were left in 0.14.0

**The problem.** Three fault cases failed on long doubles that nobody had traced, and `real-coast` had not been run at full size since heights were filtered.

**The method.** As [in floods](doubles-in-floods.md), a trial build wrote down each call of each worker's tracker. The replays drew the same ids, and gave 17 of a run's 19 long spells.
Simulated runs were played again with each plot's true source printed beside the tracks' states.

| cause | what the trace showed | remedy |
| --- | --- | --- |
| A radar's learnt error of height swung between 15 m and 20 km | A scan's plots are all read before any is learnt from. Each was judged by the old error, so hundreds stepped the same way. At 15 m, a ship took a height of -1,000 m, and its other plots began a second track. | Each plot is judged by the newest error. |
| A flight took its height from ships under it | It then turned its own plots away, and heights kept every rule from comparing the two tracks. One such double lasted 37 s. | Plots that put a flight at sea level count as one plot. |
| One plot said that a ship was an aircraft | The first stated kind was kept for good, with the same effect. | A kind that flies takes two plots, or a fix. |
| A ship left a stopped shard's water | Its new track was merged into a lost boat's before it was shown, and so was never asked where it came from. | That is asked first, and a merge passes the answer on. |

The first was missed because the tests of heights had a dozen aircraft, and only a crowd has hundreds of plots in a scan.

## Numbers

Long doubles in 120 s of 60,000 objects, on six trackers. A dash was not run.

| `real-coast`, seed | before | the two remedies for heights | and that for kinds |
| --- | --- | --- | --- |
| 7001, 7002, 7003, 7004 | 1, 1, 6, 4 | 0, 0, 1, 2 | -, -, -, 1 |
| 7005, 7006, 7007, 7008 | 1, -, -, - | 1, 3, 2, 2 | -, 1, -, 1 |
| 7101, 7102, 7103, 7121, 7122, which no remedy was drawn from | 3, 4, -, 2, 1 | | 3, 4, 0, 1, 1 |

So the gain is large on the seeds that were traced, and small on the others: 10 became 9. Only some seeds have radars that show these faults.
Live time moved by -0.005 to +0.014 points there. Seed 7123 had two when it was cut short, and `real-coast` still [breaks the promise](bugs/real-coast-doubles.md) in most seeds. Nine seeds of `tessaly-storm` had no long double, six before these changes and three after.
On 600 small worlds, 60 varied skies, 40 mixed ones and 6 over a coast, no figure got worse.

With 10,000 objects on real nodes, `vouch-after-power-cut` and `reboot-all` then passed once each. `shard-lost-unseen` had 14 long doubles. Thirteen were [frozen tracks](bugs/frozen-tracks-count-as-doubles.md),
and in one an older named track had [passed to a ship that came out](leaving-a-stopped-shard.md#numbers) of the stopped water. `reboot-all` was not run with 60,000.

## Wrong guesses

- Doubting a nameless flight whose height had not been measured for 5 s mended the first trace. The next seed had named flights with the same fault, so the height itself is doubted instead.
- Heights far below the sea looked like a sensor's bias, to be cut off at a floor. They came from the swinging error.
- An aircraft's double from second 14 of the fault suite's default seed was thought to fail several cases. It came in none of three real runs with 10,000 objects, nor in 46 simulated ones with uneven steps and delays. Its cause is unknown.
