# NMEA for chart plotters

**The problem.** No chart plotter could show the picture. Plotters take AIS messages and radar targets, and the networks that they sit on often pass everything back to whoever feeds them.

**A client, and not an endpoint.** A plotter speaks plain TCP and has no token. As a command on the Java client's view, the output gets its change of node for nothing, and adds no code to the server.

**Whole rounds, and not changes.** A receiver that connects has the picture within one interval, UDP may lose any line, and a slow receiver can be judged by rounds. A ship at anchor is repeated needlessly, at 49 bytes a round.

**Which tracks go as AIS.** Made-up MMSIs would show radar tracks on every plotter, but as ships with transponders, and they could reach a real AIS network. A real MMSI is also withheld while two live tracks bear it, since a plotter would draw one symbol that jumps between them.

## Knowing our own output

If it came back, each track would confirm itself, and a ship that had gone would stay for ever.

| mark | verdict |
| --- | --- |
| A tag block | Many plotters refuse a line that has one, and multiplexers drop it. |
| A talker of our own | Some plotters take only `AI`, and gateways rewrite it. |
| The repeat indicator 3 alone | Real ships heard through repeaters have it, and would be lost. |
| **That, with a slot number that does not exist** | Chosen. It is in the payload, and plotters do not read it. A name's message has its spare bit set instead. |

Feeds do not read `TLL` or `TTM`. A decoder for them will have to tell ours apart, which have no mark yet.

## CAT062

It uses the same rounds and the same pool of small numbers, so an area is a service by being one run of the command. A restart gives new numbers, which each track's `TSB` announces.
Its mark is in the special purpose field, since a feed cannot know which SAC and SIC are ours. The layout follows our own decoder's.

## Checks

Three real nodes had five AIS ships, one of them a beacon, five nameless craft and an aircraft. All three outputs ran with rounds of 1 s, and the first node was killed. It is one run.

| output | read by | result | longest silence, s |
| --- | --- | --- | --- |
| VDM | gpsdecode 3.22 | All 125 messages | 1.1 |
| TLL and TTM | pynmea2 1.15 | All 250 sentences. Each craft kept its number, and was within 11 m. | 1.1 |
| CAT062 | tshark | All 275 records, none malformed | 1.1 |
| CoT over mutual TLS | Python's `ssl`, with a `.p12` in OpenSSL's legacy form | 299 events, with the beacon's alert | 1.6 |

`decode` took no observation from the NMEA or the CAT062. Names, callsigns and a track's last record were checked with the same programs, but not from a cluster. No real plotter, display or TAK server was tried.

A warm round of 60,000 tracks takes 0.6 to 0.8 s of CPU as NMEA, with every name and half of them as both TLL and TTM, and 0.08 to 0.13 s as CAT062. The machine was overloaded.
