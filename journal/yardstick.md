# A yardstick, and budgets that need no quiet machine

Between 0.6.0 and 0.13.0 the storm became several times slower, and standbys began to apply every row. Nothing noticed. Our own loads used the Java client,
whose deadlines hide what resends do, and CI [excused lateness](bugs/ci-cannot-see-lateness.md).

## The yardstick

It builds on `load.Load`, which already played a prepared tape to any release and accounted for every report. These are all its runs at full size so far, with seed 1, on a 32-core EPYC.

| build | storm: worst p99, ms | refused, % | reports a CPU second | rate: µs | national: refused, % | worst p99 to a screen, ms | µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6.0 (1b8cf4a4) | 599 | 0 | 41,924 | | | | |
| 0.13.0 | 907 | 0 | 31,470 | 10.4 | 19.1 | 2,783 | 24.8 |
| 0.13.0, [for the table](where-the-time-goes.md) | 2,159 | 1.2 | 33,350 | | 20.4 | 2,671 | 25.9 |
| The same, under the profiler | 3,759 | 0.5 | 32,116 | | 22.3 | 2,447 | 27.2 |
| 0.13.0, while the host withheld 37 and 134 s, with what is now `--insist` | 29,695 | 34.6 | 20,398 | 11.5 | 38.2 | 5,727 | 35.1 |

All three parts took 395 s. Shortly after 0.13.0 (0dbca967), four storms ran side by side on separate cores:

| storm | worst p99, s | refused, % |
| --- | --- | --- |
| On four cores | 29.4 | 53 |
| On six, with a third taken in bursts | 29.7 | 67 |
| On three | No figures: the load could not start a process. It may have run out of open files, which it now checks. | |
| On two | No figures: the nodes took 55 s to get ready, and the run was cut off after 270 s. | |

- **Which refusals are resent.** At first every line refused for overload was. That run collapsed, but the host was also withholding CPU, so the cause is open. Now only a reply with `Retry-After` is, unless `--insist` is given.
- **The load's own cold start** would count as the cluster's, so it first posts to a server that saves nothing.
- **A false `late`** would flatter the share refused. A report that is under 27 s old when it is due counts as timely, whatever the answer.
- **Clients that never went back** to a restarted node hid its worst seconds, which an independent client showed. Each now returns once its node answers `GET /v1/cluster`, so figures from before 0.15.0 do not compare.
- **Bursts** stop all nodes with a signal, which needs no root. A real host takes single cores, and the kernel's time too.

## The budgets

Counting on real processes under load was rejected, since batching follows the machine's speed. The simulation is exact: five runs, two of them sharing a core, agreed within 0.1%.
Other seeds move its figures by up to 3%, and frames by 9%. The collector is the serial one with a fixed young generation, so it runs after the same allocations each time.

| planted in the simulated storm | figure | before | after | budget |
| --- | --- | --- | --- | --- |
| 400 bytes more for a report | Bytes allocated | 5,545 | **5,949** | 5,800 |
| 100 bytes kept for a report | Bytes promoted | 671 | **788** | 730 |
| Standbys make all trails themselves | Their rows | 1.89 | **3.71** | 2.0 |
| | Their instructions; all instructions | 4,028; 40,572 | **9,572; 46,947** | 4,250; 42,600 |
| A beat that is a quarter shorter | Records; frames, a second | 148; 23.2 | **193; 28.5** | 158; 26 |
| Whole coasts get every frame: not caught | Frames a second | 23.2 | 24.4 | 26 |
| A gain: the table's summaries are mended | Standbys' rows | 1.89 | 0.30 | 2.0 |

Two things went wrong first. The simulation's own table keeper made a fifth of the instructions. And at twice the size, promotion seemed a third as large, probably because the
old generation had been collected. That now fails the test.

| planted on real sockets and disks | figure | before | after | budget |
| --- | --- | --- | --- | --- |
| 10 ms in the gateway | ms for a lone report | 4 to 7 | **12.8** | 10 |
| 10 ms in each fsync | | | **12.9** | 10 |
| A beat of 35 ms | ms on the beat | 22 to 24 | **28.3** | 28 |
| Two more copies of a body | Bytes for a report | 570 to 600 | **775** | 750 |

These are not wholly free of noise. Counting all threads' bytes failed on a starved machine, so only those of HTTP, links and disks count. With eight spinning programs on its two cores,
that figure still reached 714, and the budget was set above that. A delay of 5 ms is too small to be caught.
