# Nameless aircraft under slow radars were found late, lost over ships, and led off by false plots

- State: fixed
- Kind: picture
- Found by: an independent simulator
- Test: `SkiesTest.namelessAircraftAreLiveOnceFromTheirFifthPlot`

As first found, nameless aircraft under slow, coarse radars were live for only 60% of the time, and 6 of 300 were live twice for over 10 s. Most of that is mended (`FlightsTest`).

Clutter was measured in tiles of 3 km, which cannot tell a few strays from none, so it had a floor a hundred times above that of a clear sky. A plot a kilometre off in a turn
then counted for next to nothing, or against its flight. The search for new flights made the opposite mistake, and took thin clutter for none. `StrayField` now counts each sensor's
strays over 12 km and 90 s, and both rules go by that. A flight is also recovered only by a plot that keeps its speed.

Of 180 aircraft on new seeds, half of which turn for a minute, after their first 45 s:

| radar; before, and now | on the screen, % | live, % | long doubles | with unconfirmed tracks | seconds live on a false plot |
| --- | --- | --- | --- | --- | --- |
| One of 12 s, errors to 550 m | 98.7, 98.6 | 73.3, 90.2 | 0, 0 | 1, 2 | 353, 585 |
| One of 5 s, the same | 99.8, 99.9 | 90.7, 98.3 | 0, 0 | 2, 1 | 35, 50 |
| Two of 11 and 9 s, the same | 99.0, 99.0 | 96.1, 98.1 | 0, 0 | 0, 0 | 240, 331 |
| One of 8 s, 1,000 strays a scan | 89.3, 92.7 | 77.6, 83.3 | 0, 0 | 5, 4 | 17,071, 1,805 |

The cost is in the last column: under a clear sky, a flight that has taken a false plot stays live on it. Trusting far plots in thicker clutter too brought back
[false aircraft](f1-false-aircraft-while-scans-are-skipped.md).

What is left: one missed scan of a slow radar makes a flight unconfirmed, by design. A false plot that comes just before a flight's own can lead it off, which gave 2 long doubles in 180 on the seeds
that were tuned on. And `Run` takes errors for round, so it is slow to part two flights whose plots are 9 m by 180 m. The test shows that.

That last guess was tried, with a `Run` that filters along each axis of the plots' errors. The test still failed, and of 3,000 small worlds one was mended. It was not kept, and the cause is not known.

In 0.10.0 the search for flights and their gate were rebuilt, which mended the test and the rest of the above. [Flights](../flights.md) has the figures, and what is left over a dense coast.
