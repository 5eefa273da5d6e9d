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
