package harborwatch.simulator.scenario;

/**
 * How many objects of each sort there are.
 *
 * @param lengthM the length of the coast
 * @param harbor vessels in the harbor mouth
 * @param harborAppearsMs when they all appear, from the start
 * @param anchored vessels in the anchorages along the coast
 * @param inLanes vessels in the lanes along the coast
 * @param inConvoys vessels in line astern, 60 m apart
 * @param ferries vessels that cross the lanes
 * @param roaming vessels that wander, turning at 1 to 6 degrees a second
 * @param agile fast boats that turn at 10 to 20 degrees a second
 * @param onEdges vessels and aircraft that lie on, run along and cut across the edges of S2 cells
 * @param edgeLevel the level of those cells
 * @param harborDensity how many times more thickly than usual the harbor mouth is filled
 */
public record Traffic(
        double lengthM,
        int harbor,
        long harborAppearsMs,
        int anchored,
        int inLanes,
        int inConvoys,
        int ferries,
        int roaming,
        int agile,
        int aircraft,
        int drones,
        int onEdges,
        int edgeLevel,
        double harborDensity) {
    private static final double METRES_PER_OBJECT = 200_000.0 / 60_000;
    private static final double SHORTEST_COAST_M = 12_000;

    /** Tessaly's mix at Tessaly's density: fewer objects make a shorter coast. */
    public static Traffic mixed(int objects) {
        return mixed(objects, Math.max(SHORTEST_COAST_M, objects * METRES_PER_OBJECT), objects / 12);
    }

    public static Traffic mixed(int objects, double lengthM, int harbor) {
        int air = objects / 200;
        int sea = objects - harbor - 2 * air;
        int anchored = sea * 30 / 100;
        int inLanes = sea * 35 / 100;
        int few = sea / 50;
        int roaming = sea - anchored - inLanes - 3 * few;
        return new Traffic(lengthM, harbor, 0, anchored, inLanes, few, few, roaming, few, air, air, 0, 0, 1);
    }

    /** The harbor mouth alone, with the aircraft and drones above it. */
    public static Traffic harborOnly(int vessels, long appearsMs) {
        return harborOnly(vessels, appearsMs, 1);
    }

    public static Traffic harborOnly(int vessels, long appearsMs, double density) {
        int air = vessels / 250;
        return new Traffic(SHORTEST_COAST_M, vessels, appearsMs, 0, 0, 0, 0, 0, 0, air, air, 0, 0, density);
    }

    public int objects() {
        return harbor + anchored + inLanes + inConvoys + ferries + roaming + agile + aircraft + drones + onEdges;
    }
}
