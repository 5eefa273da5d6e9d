# What 0.11.0 costs, beside 0.9.0

The aim was 0.4 of 0.9.0's CPU. It takes more than 0.9.0.

These are alternating runs of `load.Load --warm 40 --window 15` on a quiet AMD EPYC machine of 32 cores, with three nodes, default settings and new seeds. None lost or invented a report.

| | 0.9.0 | 0.11.0 |
| --- | --- | --- |
| **400,000 a second in binary:** µs an observation | 10.3, 10.1, 10.2 | 13.0, 12.6, 13.0 |
| p99, ms | 65, 57, 59 | 66, 60, 67 |
| Cores in seconds 20 to 30; 40 to 50 | 4.5, 4.4, 5.6; 3.9, 3.8, 4.1 | 4.0, 4.4, 4.6; 5.2, 4.8, 5.1 |
| The first 10 s: p99, ms; refused | 465, 325, 198; none | 663, 1,767, 1,319; 8.9% in the second run |
| **150,000 in JSON, with 200 officers:** µs an observation | 21.1, 19.6, 19.0 | 19.7, 21.4, 22.0 |
| p99 to a screen, ms | 47, 45, 45 | 51, 52, 51 |

The screens of a whole coast ask for coarse views, which only 0.11.0 gives.

0.9.0 gets cheaper as it compiles, but 0.11.0 gets dearer after second 30, when the watermark begins to finalise history and to expire ids. That is not traced. Neither is the slower start.
The compiler's [new options](ingest-and-compiling.md) are a suspect for both, and the [tracker's rules](tracker-in-a-crowd-again.md) account for about 0.8 µs.
