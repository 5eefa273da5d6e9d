# Deciding what to believe in a decoder

Three decoders have to guess: Mode S at an aircraft's zone, AIS at the minute in a log without times, and MAVLink at which
vehicle is speaking. In 0.5.0 each wrong guess showed an object twice.

## Mode S positions

One wrong frame with good parity gave a phantom hundreds of kilometres away, since every frame paired with it was wrong too.

| Option | Result |
| --- | --- |
| Refuse a position that is out of reach of the last | It protects only an aircraft that is already placed. If the wrong frame is in the first pair, it refuses the right ones. |
| Refuse a position far from the receiver | It needs `--site`, and the next zone is about as far away as a good receiver hears. Not built. |
| Also hold first positions until a second frame of each parity agrees | Chosen. `ModeSDecoderTest` puts a wrong frame anywhere among the first twelve, with fading and repeated receptions, and no phantom comes of 500 seeds. |

The cost is that a new aircraft appears two frames, usually one second, later. The held positions keep their own times, so a
real recording of 2,000 frames gives the same 933 positions as before. The checks make the decoder a tenth slower
(0.89 to 0.92 of 0.5.0's rate, with both timed by turns in one process, on three seeds).

## The clock of an AIS log without times

The clock took each report's second to be the one nearest to the present, so a silence of over 30 s read as a step back.
To measure it, the times were stripped from real logs (Los Angeles, 2016, from simpleais; a Danish shore network, 2010,
from AisLib), and ships and reports were left out at random, with 100 seeds (3 for all ships). The table gives the share of
a ship's consecutive reports whose interval came out wrong by over 30 s: for moving ships, and in brackets for all.

| Log | 0.5.0 | Always forwards when quiet | Chosen |
| --- | --- | --- | --- |
| 2 ships, a fifth of their reports | 10.1% (15.6%) | 0.5% (11.4%) | 0.3% (8.7%) |
| 3 ships, all reports | 0.03% (0.5%) | 0.06% (4.2%) | 0 (1.4%) |
| 5 ships, a fifth | 16.5% (17.9%) | 0.4% (6.7%) | 0.7% (3.7%) |
| 30 ships, a fifth | 0.03% (0.0%) | 0.4% (5.8%) | 0.08% (0.3%) |
| All ships, with a break in the log | 1.6% (2.6%) | 0 (0.1%) | 0 (0.1%) |
| The shore network | 39.1% (45.3%) | 0 (0.3%) | 0 (0.3%) |

Both new designs let the distance that a ship has sailed decide its minute. The first guess was that a quiet log's clock
should never go back by more than 4 s. That was wrong: late reports are common, each one then added a minute, and logs came
out a fifth too long. The chosen clock leans forwards by only 10 s, and keeps each ship's own time from going back. Moored
ships still get wrong minutes, somewhat more often than before in two of the rows, but a ship that stands still is not
doubled by that.

## MAVLink vehicles

Nearly every vehicle is system 1, so its name includes the address and port that it sends from. The address alone would
join the vehicles behind one gateway. A vehicle that is relayed over two links is known by its identical position messages.
The price is that a vehicle gets a new name when its port changes.
