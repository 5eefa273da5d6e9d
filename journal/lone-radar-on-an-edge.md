# A second track under a lone radar

**The problem.** In one seed of the cluster's planted events, a radar-only ship had two `enter` alerts. To see how often, I ran 60 copies of that story for 18 seeds:
a ship that sails along the edge between two shards, under one radar, with a fault every two seconds. 89 of the 1,080 ships had a second live track that was never merged, and 47 had wrong alerts.

A second track there cannot be helped, since a shard without its neighbour's ghosts must put its plots somewhere. The fault was that nothing merged it afterwards.

## The causes

1. A merge needs four scans that saw only one of the two tracks, within 5.5 s or three scans of each sensor. One radar that turns in 2 s or more never gives four.
2. A track that had lost its plots, and so was no longer live, was merged only with one under 20 s old. A stray's track is often older by the time that it is shown.
3. A shard that keeps few of a sensor's plots learnt its period from the gaps between those: 7 to 27 s, in place of 2 or 3. It then recorded three plots in a minute as three scans in a row.
   So the second track was not dropped, and seemed to have been seen together with the first.

## What each change gave

Two trackers, with ghosts lost for half of the time and a takeover every 8 s. Each row adds to the last.

| change | ships with two unmerged tracks, %: a scan every 2 s; every 3 s |
| --- | --- |
| None | 32; 42 |
| Two close tracks in clear water are compared over 11 s before the older one's last plot | 28; 41 |
| That also holds for a track that is no longer live, whatever its age | 7; 21 |
| Over twelve scans, of which two may seem to have seen both | 4; 11 |
| Plots that go to a ghost teach the period too, until it is proven | 0.8; 1.1 |
| Until then, scans are counted by their numbers | 0; 0 |

With ten ships under each radar the period is learnt rightly, and the first three changes left one ship of 360.

The last row cost the real radar 0.3 points of live time, since a newborn track's misses then counted sooner. So it holds only beside an edge, or for a track that was taken over before its sensor's period was known.

Two rarer causes showed in further runs. A stray's track that takes a plot after 15 s now begins its life anew, so that it can carry on from a lost one. And two tracks that have hidden each other at once are now merged too.

**What is left.** In the cluster, none of 1,020 ships kept a second track. With the two trackers about one in a thousand does, whose recorded scans wrongly seem to have seen both tracks three times.
