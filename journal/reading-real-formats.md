# Reading real sensor formats

**The problem.** Receivers send AIS, ASTERIX and BaseStation lines, which carry less than an observation needs: no date, no
site, no scan number, no accuracy. The Java libraries for AIS and ASTERIX were unbuildable, non-commercial or GPL, so the
decoders are ours. XML is Aalto's. For CSV we first meant to use FastCSV, and did not: in a strict reader a stray quote runs on into the
following rows, and a damaged row must cost only itself. Our splitter holds an open quote only until a line comes that is a
whole row.

All decoders pull from a fixed window and write into one reused batch. The first version met the speed targets, so nothing was
tuned.

## When was an AIS position measured?

A report gives only its UTC second. Reception time less that second, for some 13,000 real reports:

| difference | share | what it is |
| --- | --- | --- |
| −2 to 4 s | 95% | as expected |
| 8 to 28 s | 3%; in the Danish network, a hump at 18 to 24 s | slow relays, and clocks that are behind |
| 10 to 24 s ahead | 2% | transponder clocks that are wrong |

| option | why not |
| --- | --- |
| Reception time | One transmission heard by three networks gets three times, and a slow relay puts a ship 100 m behind itself |
| Always the nearest time with that second | Reports from clocks that are ahead would be refused as `future` |
| **The second, if from 25 s before reception to 3 s after** | chosen |

A log with no times at all is timed by those seconds. A clock that only moves forward would be pushed a whole minute ahead by
two bad transponders in a row, so each report pulls it half way instead.

## A recording without a date

Refusing ASTERIX without `--date` is safe, and fails the first thing that anyone tries. The date changes no track, and a replay
shifts it anyway, so we take the file's and say so. A missing radar site is different, since any guess gives wrong places: those
plots are skipped, and the option is named. In the real capture the only site comes after that radar's first plots, which is why
plots wait up to 15 s for one.

## Scan numbers

Counting a scan at each wrap of the plots' azimuths needs no CAT034, but a lone aircraft never wraps, so all its plots would
claim one scan and become separate tracks. We number scans only from north markers and sector messages, and leave `scan` out
when unsure. The same capture holds every datagram twice. Two plots of one scan are two objects to the tracker, so the repeat
loses its `scan`.

## What the checks found

- ASTERIX has no checksum, so a block counts when its records fill it exactly. We thought that was strict. It was not: a zero
  byte is a valid empty record, so a CAT021 block of the wrong edition passed as several records, and one damaged byte cost four
  other plots. Requiring each record to name its source, as the standard does, mended both.
- `tshark` disagreed on 38 of 126 real plots. We preferred a radar's 3D height to the flight level, and elsewhere the reverse, so
  one aircraft would have had two altitudes. Now the flight level always comes first.
- The Norwegian feed adds `g:` to tag blocks without redoing their checksums. Checking them would lose the times of all its
  multi-part messages, and not checking lets one wrong digit move a report by years. A bad checksum now rejects only a time that
  is over a minute from the last sound one.
- Rewriting the tables as spreadsheets save them found one loss: a line break inside a quoted name.
- The real recordings showed what the simulator could not. A ship under way fell silent for 105 s, and moored ships for up to
  24 minutes, which split the 14-hour ship and 16 of 194 in New York until the tracker kept self-reporting vessels longer.
- Fuzzing found nothing that the seeded tests had not.

## `track` sorts the whole file

A 30 s reordering window would match what the cluster sees. But exports are often sorted by ship, or not at all, and would lose
most of their rows as late. An external merge sort costs a temporary file, and serves replays too.

## What a source says of itself

**The problem.** Ten made-up inputs, one for each complaint, went wrong: reflections and simulations became ships, MLAT's 300 m was taken
for 30, and three common loggers lost their times. The decoders had been checked against other decoders, which print flags and act on none.

| question | options | choice |
| --- | --- | --- |
| A doubted target | pass it on with a wide error; skip it | Skip and count. A reflection is not near its aircraft, so no error covers it. |
| Birds, fixed and slow plots | skip every class of clutter | Fixed and slow plots stay, since that is what a ship at anchor is. So does anything that answered an interrogation. |
| Extrapolated CAT062 positions | keep, as before | Skip. They were 347 of 34,957 in the real recording, and would count the source's guess as our evidence. |
| A logger's time | one parser for each logger; search the words | Search: the longest run of words that parses, remembered for the next line. Numbers under ten digits are never times, since an MMSI would pass for 1977. |
| A bare AIS log | trust every base station | Follow one. Stations with a rolled-over GPS week are 19 years out. Reports before its first statement wait, and are dated backwards. |
| CoT's `start` | always; never | `start`, unless it repeats for a new position. We expect some senders to keep it at an object's birth, but have no recording of one. |
| CoT exercises | skip with simulations | Keep. An exercise has real boats in it, and hiding one is the worse mistake. |
| A beacon with no stated status | a test; real | Real. Only navigational status 15 says that it is a test. |

Of the 15 real recordings, 13 decode to the same positions and times as before (one latitude rounds the other way). The CAT062 file loses its
extrapolations, and gpsd's test file is now dated by its base station. ASTERIX's flags were checked against the `asterix-specs` tables, and MLAT's
line against `mlat-client`. The Mode S, MAVLink and CoT fields are from memory of the standards, and were tested only on frames that we made.

## Figures from before 0.5.0

These are from a busy 32-core Intel Xeon virtual machine, before the decoders honoured each format's flags. [Benchmarks](figures-of-0.5.0.md#decoders) has today's.

| Decoder | Messages/s, median of 7 | Worst run |
| --- | --- | --- |
| AIS | 2,000,000 | 1,820,000 |
| CSV | 1,720,000 | 1,310,000 |
| CAT048 | 3,390,000 | 3,350,000 |
| CAT062, framed | 1,740,000 | 1,720,000 |
| CAT048 in pcap | 2,200,000 | 2,200,000 |
| BaseStation | 2,540,000 | 2,530,000 |
| Raw ADS-B | 3,220,000 | 3,210,000 |
| Cursor-on-Target | 450,000 | 450,000 |
| MAVLink | 4,170,000 | 4,160,000 |
| Observation lines | 1,180,000 | 1,180,000 |

`decode` also writes JSON, and reads a 540 MB table of 3.9 million rows in 5.4 s within a 32 MB heap. `track` sorts the
same file within 128 MB. A feed carried `transmit --objects 30000`, 61,000 reports/s, on 0.6 of a core, with none refused
while one of three nodes was killed. A replay of 60,000 reports that was killed five times applied each exactly once.

`decoders.Compare` found no difference from `gpsdecode` 3.22 and `tshark` 4.0 in these: gpsd's AIS test file (14 positions, 11 names), Los Angeles
(7,326, 302), the Danish shore network (2,965, 882), one relayed ship (2,563, 2), Norway (743, 249), Croatia Control's capture (126 plots), JADE's
CAT062 (34,957 reports), and 5,000 reports each from our own AIS, CAT048 and CAT062 encoders.

`testing/benchmarks/fuzz-decoders` runs Jazzer on each decoder and on format detection, for 90 s each. Six million inputs gave no
crash, none that took 5 s, and none that outgrew a 256 MB heap.
