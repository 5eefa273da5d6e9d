# Learning a sensor with no set-up

**The problem.** Radars have up to 15 m of range bias and 0.15 degrees of bearing bias, some state no errors, and clocks
are up to a second off. Nobody tells us where a radar stands. Figures are from one process, on seed 1.

| bias and scatter | harbor RMS error | one-radar completeness | verdict |
| --- | --- | --- | --- |
| A free vector and covariance for each sensor and 3 km tile (`ebe67fd`) | 9.3 m | 92% | kept for sensors that do not rotate |
| Range and bearing, about a site found from the plots' times (`13bb76a`) | 6.4 m | 91 to 96% from build to build | chosen |

Those commits differ in the period estimate and in trails too. Tiles failed in anchorages. At 13 km, 0.13 degrees is 30 m, over half the gap between ships, so the nearest track is the
wrong one and the residuals point anywhere. Four numbers for a whole radar are learnt in open water and then hold in the crowd.

The site could come from the error ellipses, but the radars that need it most state none. It comes from timing instead: each
plot lies on the beam at its time, and the beam turns evenly, which is linear least squares and a 2 by 2 eigenvector. One turn
put five radars within about 30 m, and after 32 s their biases were within 1.6 m and 0.02 degrees.

Three wrong guesses:

- **Learning plot by plot.** A look's thousand plots are corrected with one value, so a thousand updates from them
  overshot: 0.51 degrees for a true 0.12. A look is now learnt from as a whole.
- **Clocks need no anchor.** Only differences show, and filter lag pushes all offsets the same way: they drifted 0.5 s in
  30 s. The weighted median is now held at zero.
- **A running mean is enough for the period.** After a 30 s silence every track reports one 30 s interval, the period
  followed, and 45,000 flushed plots started tracks of their own. The period is now the peak of a histogram that forgets nothing during a silence.

One radar alone cannot show its own bias, and each shard learns only from its own cells.
