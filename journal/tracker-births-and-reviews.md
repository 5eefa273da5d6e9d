# The cost of births and reviews

**The problem.** Finding an object cost as much as 47 steady reports, and reviews a tenth of the tracker's time. The rules on size had just added 8% to a storm.

Each change was timed by itself. Two builds took turns, step by step, in one JVM, on the same recorded input, with the caches emptied between steps. Two copies of one build differ by about 1%.
The inputs were a storm of 20,000 objects with its cold start, the first 8 s of 30,000 objects, and seconds 90 to 160 of 12,000 in calm. The machine was a busy 32-core AMD EPYC.

| change | time, against the build before | picture |
| --- | --- | --- |
| A track remembers for 10 s that it lies in a crowd, where no hull is looked for. A new track is admitted on one search, and not three. | 0.93 in the storm | The same |
| A settled track whose plots have no rivals is searched for doubles every two minutes, and not every 4 to 16 s. Its double would be a newcomer, which searches for itself. | 0.98 in calm | The same |
| The search for a fast object begins in its own tile, and skips any tile from which no aircraft could have come. Tracks that were never live are passed over first as predecessors. | 0.69 to 0.77 at a cold start; 1.00 in calm | The same |

Six full storms with all three had 99.91% of objects on the screen and 99.34% live, against 99.90% and 99.35% for 0.5.0.

These gains do not pay for the new invariants. Against 0.5.0, on the same three inputs, the whole tracker takes 1.01 to 1.03 of the time in calm, 1.08 in the storm, and 1.2 at a cold start.

## What was not kept

| idea | why |
| --- | --- |
| A settled anchorage rests for 18 s and not 8, and counts as settled sooner | 0.975 to 0.99 in calm, and the harbor scored the same. But 12 of 24 ships that vanished kept their tracks for over 10 s, where the test allows 10. |
| The census keeps six scans of a radar and not ten | It settled less often, so it did more work. The harbor lost half a point of live tracks. |
| Two passes of its belief propagation and not three | A third more brief doubles |
| A stray is compared with lost tracks only if one is awaiting a plot | 0.99 to 1.01 |
| Fewer searches of a silent track (not built) | They are 60% of the 60 to 110 µs that losing an object costs. But most long doubles begin among silent tracks. |

**A wrong guess.** I expected upkeep to hold a large gain. In calm, 12,000 objects get 3,900 reviews a second. A third are of stray plots, and none of the kinds costs over 3% of the tracker's time.
What is left is spread thinly: reviews 12%, reading reports 7%, the census 6%, births 5%, the index's upkeep 4% and ghosts 2%.
