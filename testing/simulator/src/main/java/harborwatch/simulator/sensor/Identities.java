package harborwatch.simulator.sensor;

import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.simulator.scenario.Scenario;

/** What simulated objects call themselves. */
public final class Identities {
    private static final int PER_COAST = 500_000;
    /** A run with sensors of its own has identities of its own too, but for one time in fifty. */
    private static final int RUNS = 53;

    private static final int PER_RUN = 10_000_000;

    private Identities() {}

    public static long vessel(Scenario scenario, int object) {
        return Identity.mmsi(240_000_000 + number(scenario, object));
    }

    static long aircraft(Scenario scenario, int object) {
        return Identity.icao((0x460000 + number(scenario, object)) & 0xffffff);
    }

    static String drone(Scenario scenario, int object) {
        return "uas:TSL" + number(scenario, object);
    }

    static String second(Kind kind, Scenario scenario, int object) {
        return kind == Kind.AIRCRAFT
                ? "icao:~%06x".formatted(number(scenario, object) & 0xffffff)
                : "uas:RID" + number(scenario, object);
    }

    private static int number(Scenario scenario, int object) {
        int run = Math.floorMod(scenario.sensors().prefix().hashCode(), RUNS);
        return run * PER_RUN + scenario.coast() * PER_COAST + object;
    }
}
