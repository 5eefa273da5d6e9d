# A feed with a slow clock that started during an outage stored the outage's positions with that clock's times

- State: fixed
- Kind: data
- Found by: an independent test of the feeds
- Test: `FeedTest.whatAFeedOnASlowClockHearsBeforeItKnowsTheClustersTimeIsDatedRight`

With a clock five minutes slow, 29 of 44 late positions were dated 300 s too early, which put a ship 1.7 miles from where she then was. Rows are dated as they arrive, before the cluster's time is known, and only calls were corrected afterwards.

**The fix.** The spool marks each batch that came before the cluster's time was known, so the mark outlasts a restart. Such rows are corrected just before they are stored as late, by the rule that calls have: a time that is near the machine's was taken from it.
An AIS fix keeps its second. Without that, a clock that is 290 s slow left each fix 10 s early.
On real processes 9 of 71 were still wrong. The AIS decoder took the leap of the corrected clock for a stalled link, and dated the next 10 s back. So batches are marked for two minutes after such a leap too.

The first idea was to hold all rows back until the time is known. A frozen node would then have delayed every feed's first reports, distress too.
Nothing need be held: a row that is wrong by over 30 s cannot have been saved. One that is wrong by less, and that the cluster saves in time, keeps its date, as any slow sensor's does.

In the case that first showed it, none of 70 is now wrong.
