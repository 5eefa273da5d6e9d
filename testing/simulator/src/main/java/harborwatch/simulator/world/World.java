package harborwatch.simulator.world;

import harborwatch.model.Kind;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Traffic;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The true objects off one coast, moving a second at a time. */
public final class World {
    /** Vessels start at random places, and use this time to get clear of each other. */
    private static final long SETTLING_MS = 40_000;

    private static final long OUT_OF_SIGHT_MS = 60_000;
    private static final double MEAN_VESSEL_STAY_MS = 4 * 3_600_000;
    private static final double MEAN_AIRCRAFT_STAY_MS = 3_600_000;
    private static final long SHORTEST_STAY_MS = 20_000;

    private final RandomGenerator random;
    private final Craft[] fleet;
    private final Grid grid;
    private final Lookout lookout;
    private final float[] x;
    private final float[] y;
    private final float[] lengthsM;
    private final Kind[] kinds;
    private final boolean[] inHarbor;
    private long timeMs;

    public World(Scenario scenario, Plane plane, long startMs, RandomGenerator random) {
        Traffic traffic = scenario.traffic();
        this.random = random;
        fleet = new Shipyard(traffic, scenario.hasRealEffects(), plane, random).build();
        grid = new Grid(traffic.lengthM());
        lookout = new Lookout(fleet, grid);
        x = new float[fleet.length];
        y = new float[fleet.length];
        lengthsM = new float[fleet.length];
        kinds = Arrays.stream(fleet).map(Craft::kind).toArray(Kind[]::new);
        inHarbor = new boolean[fleet.length];
        timeMs = startMs - SETTLING_MS;
        for (int slot = 0; slot < fleet.length; slot++) {
            Craft craft = fleet[slot];
            craft.id = slot;
            lengthsM[slot] = (float) craft.lengthM;
            craft.stateMs = timeMs;
            inHarbor[slot] = craft.inHarbor;
            scheduleStay(craft, startMs + (craft.inHarbor ? traffic.harborAppearsMs() : 0));
        }
        while (timeMs < startMs) {
            advanceOneSecond();
        }
    }

    /** The start of the second for which the objects' motion is known. */
    public long timeMs() {
        return timeMs;
    }

    public List<Craft> fleet() {
        return List.of(fleet);
    }

    /** Visits the objects that were within {@code reachM} on both axes at {@link #timeMs}, and some just beyond. */
    public void forEachNear(double nearX, double nearY, double reachM, Consumer<Craft> visitor) {
        grid.forEachNear(nearX, nearY, reachM, slot -> visitor.accept(fleet[slot]));
    }

    public void advanceOneSecond() {
        timeMs += 1000;
        for (int slot = 0; slot < fleet.length; slot++) {
            Craft craft = fleet[slot];
            craft.moveOneSecond();
            x[slot] = (float) craft.x;
            y[slot] = (float) craft.y;
            if (timeMs >= craft.leavesMs) {
                craft.id += fleet.length;
                scheduleStay(craft, timeMs + OUT_OF_SIGHT_MS);
            }
        }
        grid.fill(x, y, fleet.length);
        for (Craft craft : fleet) {
            lookout.steer(craft);
        }
    }

    public Truth truth() {
        int[] ids = new int[fleet.length];
        Arrays.setAll(ids, slot -> fleet[slot].isPresent(timeMs) ? fleet[slot].id : Truth.NOBODY);
        float[] headingsRad = new float[fleet.length];
        for (int slot = 0; slot < fleet.length; slot++) {
            headingsRad[slot] = (float) fleet[slot].headingAt(timeMs);
        }
        return new Truth(timeMs, ids, x.clone(), y.clone(), lengthsM, headingsRad, kinds, inHarbor);
    }

    private void scheduleStay(Craft craft, long appearsMs) {
        double meanStayMs = craft.kind() == Kind.AIRCRAFT ? MEAN_AIRCRAFT_STAY_MS : MEAN_VESSEL_STAY_MS;
        craft.appearsMs = appearsMs;
        craft.leavesMs = appearsMs + SHORTEST_STAY_MS + (long) (meanStayMs * random.nextExponential());
    }
}
