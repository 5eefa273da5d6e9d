package harborwatch.simulator.scenario;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * All that decides a simulation of one stretch of coast.
 *
 * @param coast which of several coasts side by side this is; each has its own sensors, identities and traffic
 */
public record Scenario(
        long seed,
        int coast,
        Site site,
        Traffic traffic,
        Sensors sensors,
        Quirks quirks,
        Storms storms,
        @Nullable HotSpot hotSpot,
        Set<Mishap> mishaps) {
    /** Under Tessaly's cover, at a tempo of 1. */
    private static final double REPORTS_PER_OBJECT_SECOND = 2.5;

    /** The traffic off Tessaly, under Tessaly's cover, in calm weather. */
    public static Scenario of(Traffic traffic) {
        return new Scenario(
                1,
                0,
                Site.TESSALY,
                traffic,
                Sensors.along(traffic.lengthM()),
                Quirks.USUAL,
                Storms.NONE,
                null,
                Set.of());
    }

    public Scenario withSeed(long value) {
        return new Scenario(value, coast, site, traffic, sensors, quirks, storms, hotSpot, mishaps);
    }

    public Scenario withCoast(int value) {
        return new Scenario(seed, value, site, traffic, sensors, quirks, storms, hotSpot, mishaps);
    }

    public Scenario with(Site value) {
        return new Scenario(seed, coast, value, traffic, sensors, quirks, storms, hotSpot, mishaps);
    }

    public Scenario with(Sensors value) {
        return new Scenario(seed, coast, site, traffic, value, quirks, storms, hotSpot, mishaps);
    }

    public Scenario with(Quirks value) {
        return new Scenario(seed, coast, site, traffic, sensors, value, storms, hotSpot, mishaps);
    }

    public Scenario with(Storms value) {
        return new Scenario(seed, coast, site, traffic, sensors, quirks, value, hotSpot, mishaps);
    }

    public Scenario with(HotSpot value) {
        return new Scenario(seed, coast, site, traffic, sensors, quirks, storms, value, mishaps);
    }

    public Scenario with(Mishap... values) {
        return new Scenario(seed, coast, site, traffic, sensors, quirks, storms, hotSpot, Set.of(values));
    }

    public boolean hasRealEffects() {
        return mishaps.contains(Mishap.REAL_EFFECTS);
    }

    public boolean suffers(Mishap mishap, long elapsedMs) {
        return mishap.covers(elapsedMs) && mishaps.contains(mishap);
    }

    /** Speeds the sensors up or down, to about this many reports a second under Tessaly's cover. */
    public Scenario withRate(double reportsPerSecond) {
        double ordinary = hotSpot == null ? reportsPerSecond : reportsPerSecond / 2;
        return with(sensors.withTempo(ordinary / (REPORTS_PER_OBJECT_SECOND * traffic.objects())));
    }

    /** About how many reports a second there are under Tessaly's cover, a hot spot's aside. */
    public double ordinaryRate() {
        return REPORTS_PER_OBJECT_SECOND * traffic.objects() * sensors.tempo();
    }
}
