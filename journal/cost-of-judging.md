# What judging a hull costs

## The problem

[The trial of two tracks as one hull](hull-likelihood.md) took 22% of the tracker's time in a storm of 10,000 objects, and keeping every track's last plots 2.5% more. A count showed why: 106,000 trials in 100 s led to 54 merges.
Two thirds came in the first 10 s, when no track has a full score, and the score was what spared a pair its trial.

## Steps

The builds took each step of that storm in turn, in one process on a busy machine, so only ratios are given. They repeat to about 2%.

| step | time for a report, against the step before | in the first 10 s |
| --- | --- | --- |
| In a crowd, only pairs that at most half of the scans saw together are tried. The account of two ships stops once it has won. | 0.80 | 0.70 |
| A track keeps its plots only while it is young, long, in question, or at anchor and yet to be heard. | 0.98 | 0.96 |
| A track that one radar hardly misses looks for no twin. Tracks over 150 m apart must seldom be seen together. A hull's other end is looked up, not searched for. | 0.96 | 0.91 |
| Young pairs with at most four ships near are tried again as at first. | Not timed by itself | |

The last step mends the first. On 24 cold starts of a sea where every second ship is long, 2,000 objects for 36 s:

| | live twice for over 10 s | for over 5 s | over 10 s with unconfirmed |
| --- | --- | --- | --- |
| Before | 0 | 4 | 97 |
| After the second step | 1 | 6 | 97 |
| After the third | 2 | 9 | 101 |
| After the last | 0 | 3 | 99 |

No test showed that loss, and neither did the small worlds, whose water is clear.

## What failed

- **Passing over neighbours that one radar plainly sees beside a track**, in all rules of a review ([the patch](cost-of-judging.suspects.patch)). Nothing was gained in open water or a dense harbor. The cost is in the pairs where one track is not at ease.
- **Keeping no plots for ships at anchor.** Their first fix can come minutes after their first plot, and needs the plots before it. A small world had a double for it.

## What is left

Reviews take about 12% of the time. In that storm there are 520,000 of them, and 125,000 search for doubles. No part of one takes over a tenth of that. Searching half as often might save 3%, but would spend seconds of the ten that a double may last. It was not tried.
