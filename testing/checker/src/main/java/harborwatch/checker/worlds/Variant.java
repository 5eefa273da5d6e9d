package harborwatch.checker.worlds;

import harborwatch.checker.offline.Partitioning;
import harborwatch.simulator.small.Setting;
import harborwatch.simulator.small.SmallWorld;

/** A way to play a world. Each but the first changes something that should make no difference to the picture. */
public enum Variant {
    /** One tracker, stepped as {@code track} steps it. */
    PLAIN,
    /** Elsewhere on Earth. */
    MOVED,
    /** At another time. */
    LATER,
    RENAMED,
    /** With more ships and a radar, 3,500 km away. */
    STRANGERS,
    /** Six trackers, stepped as a cluster steps them. They share its cells of 18 km; with no aircraft, cells of 2 km. */
    CLUSTER,
    /** Halfway through, a new tracker takes over from what the old one published. */
    TAKEOVER;

    private static final int BASE_LEVEL = 9;
    private static final int SPLIT_LEVEL = 12;

    Setting setting(long seed) {
        Setting usual = Setting.draw(seed);
        Setting other = Setting.draw(~seed);
        return new Setting(
                this == MOVED ? other.site() : usual.site(),
                this == LATER ? other.startMs() : usual.startMs(),
                this == RENAMED ? Long.toHexString(other.startMs()) + "-" : "",
                this == STRANGERS);
    }

    Partitioning partitioning(SmallWorld world) {
        return this == CLUSTER
                ? new Partitioning(6, world.hasAircraft() ? BASE_LEVEL : SPLIT_LEVEL)
                : Partitioning.ONE_TRACKER;
    }

    long stepMs() {
        return this == CLUSTER ? 50 : 250;
    }
}
