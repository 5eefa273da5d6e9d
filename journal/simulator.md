# A simulator that is fair, awkward and cheap

**The problem.** Every figure on the picture comes from the simulator, so a kind one would flatter the tracker and an
impossible one would teach nothing. It also has to make 400,000 reports a second beside the cluster that it loads.

**Objects keep clear of each other.** The prototype's avoidance was weak: in its dense harbor 2.4% of vessels had a
neighbour within 25 m, and no tracker can tell such pairs apart with 30 m plots. Ours steers by the closest point of
approach, 20 s ahead, once a second, and runs 40 s before the start so that the random first positions sort themselves
out. Of 5,040 objects in the harbor, 2,293 have a neighbour within 50 m and 10 within 30 m, aircraft and drones overhead
included. So it is crowded, and still physically possible.

**Truth moves once a second, with constant acceleration in between.** Stepping 60,000 objects at each sensor's pace would
cost more than all the reports. A sensor evaluates the parabola at its own instant. A report costs 0.5 to 0.6 µs in all.

**A radar fixes each object's sector once a scan.** The obvious design asks, for each sector, what lies in it now. A fast
object on a boundary is then seen twice in one scan, which breaks the interface's one rule about `scan`.

**Every quirk is on by default, each on a share of the sensors.** A separate scenario for each quirk helps to find a
cause, but the headline figures come from the mix. No radar marks its sectors or says what is in the air.

**A flat sea that touches the ellipsoid.** A sphere would make stated speeds differ from true ones by up to 0.5%, which is
over 1 m/s for an airliner and would punish a tracker for being right. Rays from the Earth's centre also keep S2's cell
edges nearly straight, so that objects can run along them. The same code works at the pole and on the antimeridian.

**Scale is more coasts, not a longer one.** A million objects are 17 independent coasts. They need no shared state, so they
spread over threads and machines for nothing. The price: no object passes from one coast to the next.

**A hot spot is made of sensors.** Half of Tessaly's objects in a 10 km square would be 58 m apart on average, and objects
cannot jump 400 km. A swarm of cameras can do both. This loads a worker with reports and not with tracks, so it tests
balancing, and says nothing about association in a larger crowd.

**Storms end together.** With each feed silent at its own time, the flushes average out and there is no peak. Silences of 5
to 40 s now start apart and end at once. The busiest second at Tessaly size has about 380,000 reports, and that lasts some
9 s. For a steady 400,000 a second, `--rate` speeds every sensor up; those reports are fresh, which a storm's are not.

**What it leaves out.** Shadowing, several plots from one hull, multipath, and sensors that lie on purpose. An object that
leaves simply vanishes, and a new one appears a minute later.
