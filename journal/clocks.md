# Wrong clocks

**The problem.** Log time was the highest that a majority of the replicas' clocks had reached, and dead nodes voted for ever.
So one wrong clock at a time made a majority. Log time jumped eight days, retention followed, and since log time could only
rise, every later report was `late`. With two live nodes it took the slower clock, so one slow clock refused everything as `future`.

**What cannot be known.** When all nodes start with clocks eight days ahead, nothing in the cluster tells that from an outage of
eight days. Any design must either refuse service after a real outage or be able to undo a jump.

| option | why not, or what it costs |
| --- | --- |
| Log time advances by elapsed time only, with a slow slew | After a real outage every report is `future` until an operator steps in. |
| Jump only when a report agrees with the clocks | `feed` stamps AIS with its own machine's clock, which is often a node's. One such report and the jump is for good. Idle shards would not jump, and the picture compares shards' times. |
| Keep log time rising, and translate reports' times by an offset | Every reader, the history's keys and the tracker would need the offset of the moment. |
| **Follow the clocks both ways, make a jump harmless, and check the clocks against elapsed time and the reports** | chosen |

**Three witnesses.** The live clocks decide. Elapsed time overrules them only while the reports bear it out, and reports alone never
overrule clocks that have not stepped, since a spool that is flushed after an outage is full of old times. The decision is made for each
node, from gossiped readings, and not for each shard, so that idle shards go the same way as busy ones.

The first rule for holding on was "whichever is nearer to the reports". On paper it latches: sensors with 4 s of delay would keep a clock
that is 6 s slow for ever. The rule became "unless following the clocks would refuse most reports".

**Stepping back** takes a new epoch. A tracker has times in dozens of places, and a new worker already rebuilds it from the rows, so
the worker just resigns. That costs one election for each shard, and no new path.

**Not applying twice.** Once a time can come round again, ids that have expired matter. Refusing every time that was ever forgotten is
safe, but a cluster that ran an hour ahead would then refuse timely reports for an hour. So each sensor keeps up to four ranges of time and
`seq` that cover its expired ids. A new report has a higher number or another time, and passes. The outline goes with a moved cell.

**What the simulation found**, in the first 500 seeds:

- One report that was 29.8 s old, a clock 20 s slow and the third node down made the slow clock certain, and time stepped back. Late reports are
  common and prove nothing; early ones do. The slower of two clocks now needs reports that agree with it to 2 s.
- A cell's transfer carries its sender's log time. One from a wrong future, capped at 2.5 s ahead, let in a report that was 7 s early. It is now ignored.
- Planting only "dead clocks vote" was not caught, because elapsed time masked it. The planted bug is now the whole old rule.

**On real processes**, with libfaketime and 40 ships that report all the while. Three nodes, one run of each version.

| step | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| Node 3 dies 8 days ahead; later node 2 is ahead for 4 s | 0 of 40 trails left; every later report `late` | all trails, nothing refused |
| Node 3 down, node 2 is 20 s slow, both restarted | still `late` | nothing refused |
| All clocks step 8 days ahead | | nothing refused |
| All restart so; then the sensors' clocks too | | `late`, then saved; all trails |
| All corrected | | saved again within 4 s; old repeats answered as saved; none of 20,080 applied twice or never |
