package harborwatch.checker.worlds;

import harborwatch.simulator.small.Pose;

/**
 * A supervisor's word that two craft are one. It stands while the survivor is steadily reported and the two keep their
 * distance and bearing, and for half a minute more. Then the merged craft is due a track again.
 */
final class Merge {
    private static final double PARTED_M = 500;
    private static final long GRACE_MS = 30_000;

    private final Dossier merged;
    private final Dossier survivor;
    private final long orderedMs;
    private long plausibleMs;

    Merge(Dossier merged, Dossier survivor, long orderedMs) {
        this.merged = merged;
        this.survivor = survivor;
        this.orderedMs = orderedMs;
        plausibleMs = orderedMs;
    }

    boolean stands(long nowMs) {
        Claim claim = survivor.claim;
        if (claim != null && nowMs - plausibleMs <= GRACE_MS && partedM(nowMs) < PARTED_M + claim.reachM()) {
            plausibleMs = nowMs;
        }
        return nowMs - plausibleMs <= GRACE_MS + merged.slowestIntervalMs() + survivor.slowestIntervalMs();
    }

    private double partedM(long nowMs) {
        Pose one = merged.body.at(nowMs);
        Pose oneBefore = merged.body.at(orderedMs);
        Pose other = survivor.body.at(nowMs);
        Pose otherBefore = survivor.body.at(orderedMs);
        return Math.hypot(
                one.x() - oneBefore.x() - (other.x() - otherBefore.x()),
                one.y() - oneBefore.y() - (other.y() - otherBefore.y()));
    }
}
