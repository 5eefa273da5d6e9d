package harborwatch.simulator.scenario;

import harborwatch.simulator.scenario.Storms.FlushOrder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** The named scenarios. Each has a usual number of objects, and can be had with any other. */
public final class Scenarios {
    public static final int TESSALY_OBJECTS = 60_000;

    private static final int SMALL = 3_000;
    private static final int THIN = 300;
    private static final double SHORT_COAST_M = 20_000;
    private static final Map<String, Recipe> RECIPES = new LinkedHashMap<>();

    private record Recipe(int usualObjects, IntFunction<Scenario> build) {}

    static {
        add("tessaly", TESSALY_OBJECTS, Scenarios::mixed);
        add("tessaly-storm", TESSALY_OBJECTS, n -> mixed(n).with(Storms.USUAL));
        add("real-coast", TESSALY_OBJECTS, n -> mixed(n).with(Mishap.REAL_EFFECTS));
        add("harbor", 5_000, n -> Scenario.of(Traffic.harborOnly(n, 0)));
        add("crowd-appears", 5_000, n -> Scenario.of(Traffic.harborOnly(n, 40_000)));
        add("open-sea", SMALL, Scenarios::openSea);
        add("clean", SMALL, n -> mixed(n).with(Quirks.NONE));
        add("convoys", 600, n -> shortCoast(0, n, 0, 0, 0, 0));
        add("crossings", 1_500, n -> shortCoast(n / 2, 0, n - n / 2, 0, 0, 0));
        add("sharp-turns", 600, n -> shortCoast(0, 0, 0, n, 0, 0));
        add("overflights", 2_000, n -> shortCoast(n - n / 20 * 2, 0, 0, 0, n / 20, n / 20));
        add("biased-radars", SMALL, n -> mixed(n).with(new Quirks(25, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0)));
        add("clutter", SMALL, n -> mixed(n).with(new Quirks(0, 0.1, 0, 0, 0, 0, 0, 0, 0, 0, 0)));
        add("shuffled-scans", SMALL, n -> mixed(n).with(new Quirks(0, 0, 1, 1, 0, 0, 0, 0, 0, 0, 0)));
        add("careless-sensors", SMALL, n -> mixed(n).with(new Quirks(0, 0, 0, 0, 1, 1, 1, 0, 0, 0, 0)));
        add("late-reports", SMALL, n -> mixed(n).with(new Quirks(0, 0, 0, 0, 0, 0, 0, 0.2, 0.05, 0, 0)));
        add("false-identities", SMALL, n -> mixed(n).with(new Quirks(0, 0, 0, 0, 0, 0, 0, 0, 0, 0.1, 0.02)));
        add("one-radar", THIN, n -> openSea(n).with(new Sensors(1, 0, 0, false, 1)));
        add("transponders-only", THIN, n -> openSea(n).with(new Sensors(0, 3, 1, false, 1)));
        add("storm-oldest-first", SMALL, n -> mixed(n).with(Storms.blackout(FlushOrder.OLDEST_FIRST)));
        add("storm-newest-first", SMALL, n -> mixed(n).with(Storms.blackout(FlushOrder.NEWEST_FIRST)));
        add("storm-mixed", SMALL, n -> mixed(n).with(Storms.blackout(FlushOrder.MIXED)));
        add("coarse-sensor", SMALL, n -> mixed(n).with(Mishap.COARSE_SENSOR));
        add("heavy-rain", SMALL, n -> mixed(n).with(Mishap.HEAVY_RAIN));
        add("knocked-radar", SMALL, n -> mixed(n).with(Mishap.KNOCKED_RADAR));
        add("misaligned-radars", SMALL, n -> mixed(n).with(Mishap.MISALIGNED_RADARS));
        add("silent-radars", SMALL, n -> mixed(n).with(Mishap.SILENT_RADARS));
        add("outage", SMALL, n -> mixed(n).with(Mishap.OUTAGE));
        add("delayed-relays", SMALL, n -> mixed(n).with(Mishap.DELAYED_RELAYS));
        add("second-transponders", SMALL, n -> mixed(n).with(Mishap.SECOND_TRANSPONDERS));
        add("faulty-transponders", SMALL, n -> mixed(n).with(Mishap.FAULTY_TRANSPONDERS));
        add("lagging-receiver", SMALL, n -> mixed(n).with(Mishap.LAGGING_RECEIVER));
        add("fickle-echoes", SMALL, n -> mixed(n).with(Mishap.FICKLE_ECHOES));
        add("factory-identity", SMALL, n -> mixed(n).with(Mishap.FACTORY_IDENTITY));
        add(
                "harbor-without-radar",
                5_000,
                n -> Scenario.of(Traffic.harborOnly(n, 0)).with(new Sensors(0, 3, 1, false, 1)));
        add("edges", 1_000, Scenarios::edges);
        add("antimeridian", 1_000, n -> edges(n).with(Site.ANTIMERIDIAN));
        add("arctic", 1_000, n -> edges(n).with(Site.ARCTIC));
        add("north-pole", 1_000, n -> edges(n).with(Site.NORTH_POLE));
        add("cube-corner", 1_000, n -> edges(n).with(Site.CUBE_CORNER));
        add("hot-cell", TESSALY_OBJECTS, n -> mixed(n).with(HotSpot.STILL));
        add("hot-spot-moves", TESSALY_OBJECTS, n -> mixed(n).with(new HotSpot(300, 0, Long.MAX_VALUE)));
        add("hot-spot-jumps", TESSALY_OBJECTS, Scenarios::jumpingHotSpot);
    }

    private Scenarios() {}

    public static List<String> names() {
        return List.copyOf(RECIPES.keySet());
    }

    public static Scenario named(String name) {
        return named(name, recipe(name).usualObjects());
    }

    public static Scenario named(String name, int objects) {
        if (objects < 1) {
            throw new IllegalArgumentException("a scenario needs at least one object, not " + objects);
        }
        return recipe(name).build().apply(objects);
    }

    private static Recipe recipe(String name) {
        Recipe recipe = RECIPES.get(name);
        if (recipe == null) {
            throw new IllegalArgumentException(
                    "there is no scenario '" + name + "'; choose from " + String.join(", ", names()));
        }
        return recipe;
    }

    private static void add(String name, int usualObjects, IntFunction<Scenario> build) {
        RECIPES.put(name, new Recipe(usualObjects, build));
    }

    private static Scenario mixed(int objects) {
        return Scenario.of(Traffic.mixed(objects));
    }

    private static Scenario openSea(int objects) {
        return Scenario.of(Traffic.mixed(objects, Traffic.mixed(objects).lengthM(), 0));
    }

    private static Scenario shortCoast(int inLanes, int inConvoys, int ferries, int agile, int aircraft, int drones) {
        return Scenario.of(
                new Traffic(SHORT_COAST_M, 0, 0, 0, inLanes, inConvoys, ferries, 0, agile, aircraft, drones, 0, 0, 1));
    }

    /** Cells of level 12 are about 2 km wide, and their edges include those of every larger cell. */
    private static Scenario edges(int objects) {
        return Scenario.of(new Traffic(SHORT_COAST_M, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, objects, 12, 1));
    }

    private static Scenario jumpingHotSpot(int objects) {
        return Scenario.of(Traffic.mixed(objects, 420_000, objects / 12)).with(new HotSpot(0, 400_000, 30_000));
    }
}
