package harborwatch.simulator.sensor;

import harborwatch.model.Identity;
import harborwatch.model.Kind;

/** What simulated objects call themselves. */
public final class Identities {
    private static final int PER_COAST = 500_000;

    private Identities() {}

    public static long vessel(int coast, int object) {
        return Identity.mmsi(240_000_000 + number(coast, object));
    }

    static long aircraft(int coast, int object) {
        return Identity.icao((0x460000 + number(coast, object)) & 0xffffff);
    }

    static String drone(int coast, int object) {
        return "uas:TSL" + number(coast, object);
    }

    static String second(Kind kind, int coast, int object) {
        return kind == Kind.AIRCRAFT
                ? "icao:~%06x".formatted(number(coast, object) & 0xffffff)
                : "uas:RID" + number(coast, object);
    }

    private static int number(int coast, int object) {
        return coast * PER_COAST + object;
    }
}
