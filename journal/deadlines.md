# A deadline in each request

**The problem.** After an attempt with no answer, only "saved" settled a report, since that attempt might still be in a frozen node's socket. So the Java client sent such
reports again until they were saved, which in a flood was when it ended. A cold cluster of four nodes on three cores showed it in three runs of three: over 60,000 reports went into doubt
in the second second, and the p99 was 12 to 18 s. No shard had stalled. The [model](bugs/e10-report-in-doubt-saved-late.md) had 20,000 in doubt at a worker that serves 10,000 a second.

**The design.** A request may name a time, and no record with a later log time saves its reports. A worker that refuses a report for that says `expired`, after it has looked for a saved copy.
Log time never goes back, and passes with a cell to its next owner. So that one answer also speaks for every attempt with the same deadline or an earlier one.

| choice | other option | why |
| --- | --- | --- |
| The cluster's clock, which the client learns from `/v1/routes` | a duration | A node cannot tell how long a request lay in its socket while it was frozen. |
| A verdict of its own | the log time in every reply | A gateway's 429 would then need a time too, from a search for repeats that is made when the question comes, and not when it is committed. |
| 2 s from the first send in overload, and else 10 s | one deadline | A short one would refuse what piles up in a takeover. A long one would let a woken node publish a flood's reports late. |
| An overdue report waits for its deadline, and is then asked after once | it is offered until then | It would be saved late, and being behind would add work. |
| Distress has none | | It is better late than never. |
| At level 1 the verdict is `overload` | | A node of 0.10.0 ignores the deadline, so nothing could be final. |

Letting resent reports wait longer, or without limit, [had been tried](bugs/e10-report-in-doubt-saved-late.md). No order can serve 20,000 reports and their births in 3 s there.

**A wrong clock.** A node that is cut off may tell its own wrong time, and every request would then expire. So a client that is told `expired` over a second too soon sends that packet again with no deadline.
If the cluster's time steps back past a deadline that has been answered, an attempt that was held up all that while can still save its reports. The same holds for `late`.

**Two causes of the doubt** were mended with it. The client took its own pauses for a node's silence, and gave up 28,000 reports during one collection of 186 ms. And a worker sized its steps by
quick steps of repeats, so its next step of new reports took up to 1.8 s.

In the cluster's simulation, 40 seeds send reports three times each around their deadlines, through kills, pauses, cell moves, wrong clocks and the raising of the level. None that had expired was saved.

On real processes, a request that lay in a frozen node's socket past its deadline saved only its distress. With one node of three paused for 3 s in `harbor-watch flood --objects 3000 --times 25`, on two busy cores, the flood's p99 was 2.1 s,
and its worst second's 3.3 s, against 9.7 s before. That is one run. Another, at `--times 40`, was void, since its sender ran 12 s late.
