# A resting ship's speed has jumped to 8 m/s, and a sound radar was once shifted by 1,500 m

- State: open
- Kind: picture
- Found by: the simulations, and an independent test of the limits
- Test: none, since each was one run of an earlier build, and is not traced

- At 75c2e413, in seed 8 of `PlantedEventsTest`, a resting ship's error went from 1.4 to 10 m, and her speed read 8.3 m/s for one update. Only [the rule that it upset](meeting-ended-by-one-wild-speed.md) was changed.
- `RandomOrdersTest`'s radar was once taken to be about 1,500 m off, probably since its ships lie evenly spaced. A track then stayed 130 m from its ship.
- After a kill among 3,024 steady transponders, eight tracks were merged, and seven ended 30 s later. The number of live ones held.
