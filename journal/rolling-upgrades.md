# Rolling upgrades

**A new cluster's level.** The controller's first entry holds the highest level. Raising it in a second entry would have left a cluster that was killed in between at the old level, with no sign of why its zones are refused.

**What tests it.** A third of the simulation's seeds begin at level 1, and finalize amid their faults, node by node. That runs only this release's code. `RollingUpgradeTest` builds the release before from the project's history,
and replaces its nodes under load: forward, back, and forward amid kills.

**Stopping.** A node used to close its client port first, which cut every request that was under way, and sent all its readers to the next node at once. It now hands over its workers, answers what it has, and cuts one reader every 20 ms.
The aim of a p99 under 300 ms in a storm has not been measured. A run on two shared cores took over a minute for each start, and was given up.

**A pair of feeds.** Three designs were weighed.

| design | why not |
| --- | --- |
| A report's number is a hash of its content | Saved ids are kept as runs, which random numbers would break up. Two feeds also date some reports differently, and the second would be refused as a reused number. |
| A standby feed that hears from the active one what it has sent | It needs a link between the feeds, with its own keys, and both send when that is cut. |
| Both send everything | Chosen. It doubles those sensors' load and stored observations. |

The tracker already knows a plot that comes by two paths, and a second reception of a fix. With 500 simulated objects over AIS and radar, one feed gave 500 and 498 live tracks at two moments. Two gave 498, and 500 after one was killed, with no sensor faults.
That is one run of each, on one machine. Both copies are listed under `applied`, since both are saved observations.
