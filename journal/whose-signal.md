# Whose a signal is, and what has ended

Some 25 bugs of distress in 0.12.0 had three causes. `DistressPropertiesTest` was written first, and 52 of its 90 runs failed.

## Whose a signal is

Six places each had a rule of their own, and most went by identity alone. Now a track, an alert and a signal each give a `Sighting`,
and `Sighting.match` answers same, unknown or other. Unknown means no position, or a call within 12 km. It counts only if nothing fits
better. If two craft fit, a call sounds for both, and a cancellation ends nothing.

Allowing for the time between would bring every namesake within reach in the end. So the allowance is bounded, and a listed alert
remembers the tracks that have been too far off.

Costs: a call whose position is wrong by over 12 km has an alert of its own, which only a cancellation from that position or an officer ends.
While a wild fix's track lasts, it makes a cancellation with no position ambiguous, and a call with none [sounds there too](bugs/old-wild-fix-invents-casualty.md).

## What has ended

A cancellation and the end of an alert are both an `Ending`, which every shard keeps. The second kind says what was shown, and by which
sensors. So a repeat raises nothing anywhere, and a cancelled call that nobody saw leaves an inactive alert.

There are two orders: a sensor's own clock, unchanged, and the cluster's, in which no signal counts as made after its arrival. Where they disagree, the clock may have been put back, so a call sounds and a cancellation is `ambiguous`.

Costs: a late relay and a slow clock's new call can be the same bytes, so a sensor that never brought the old call raises a warning.
The active alerts follow from the set of signals, but the number of
inactive ones does not: two calls that arrive before the cancellation between them stay one alert.

## Restores

A backup had only what readers see. At level 3 it also has each alert's case, and the endings, read from the shards a page at a time.
An alert with no case is taken to have called at the restore, so no earlier cancellation ends it.
