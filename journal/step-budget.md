# One budget of counted work for a step

## The problem

A worker steered its tracker through six methods. Two passed in a timer, so under load the picture depended on the clock, and a fault could not be replayed.
The worker also had to guess what a birth would cost over the next seconds, since the tracker did not say.

## The design

`Tracking.finishStep` takes a `Budget`, and each `Step` gives back its `Work`: what was spent on reports, what on upkeep, and what is still owed.
A unit is about a nanosecond of a warm core. `Meter` has the prices, which were read off a profile and are right to within about a factor of two.
The worker measures how many units it does in a millisecond, and so turns time into work. The same budgets give the same picture.

`Allowance` shares a budget out:

| | gets |
| --- | --- |
| Reports | What they need. The worker bounds their number. |
| Reviews, which end doubles; then refiltering | What the reports leave, and at least a third of the budget |
| Showing new tracks | What is then left, between a twelfth and a quarter of the budget. Distress never waits. |
| Reading the rows that a takeover has left | The rest, up to 1,000 rows. They were read between steps before. |

The reserve is a share of the budget, and not of the time that has passed. The second would make a starved worker's long step cause a longer one.

## What failed

These were tried on the simulated worker of `PassingQueueTest` and `ShortOfTimeTest`, where showing a track costs as much as 20 to 90 reports.

| showing gets | result |
| --- | --- |
| All that reviews leave of upkeep's third | A new coast of 20,000 reports a second lost 2,000 to 9,000, where it had lost none. |
| All that is left of the whole budget | The first step with room showed 5,000 tracks and took 1.2 s. At best 640 reports were lost. |
| At most an eighth | None was lost, but a cold worker had shown only 97% of its ships after 15 s. |
| At most a quarter | Both hold. |

## What is left

Only showing, reviews, refiltering, a takeover's rows and the aligner's tests heed the budget. The census and the search for fast objects pace themselves, and the census is not counted.
