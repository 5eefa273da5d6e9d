package harborwatch.tracking;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Knows a fix that a relay has passed on late, stamped with the time at which it did. Taken at its word, it would draw
 * a second ship in the wake of the first.
 */
final class Relays {
    /** A new fix takes the place of any other, so at 300 fixes a second half are remembered for ten minutes. */
    private static final int REMEMBERED = 1 << 18;

    private static final double LONGEST_DELAY_S = 1_800;
    private static final double WAKE_M = 50;
    private static final double WAKE_SPREAD = 0.15;

    /** Half of a fix's hash, above the low half of its track's id. */
    private long[] fixes = {};

    private final Offset offset = new Offset();

    void remember(Track track, Report fix) {
        if (fixes.length == 0) {
            fixes = new long[REMEMBERED];
        }
        long hash = hash(fix);
        fixes[(int) hash & (REMEMBERED - 1)] = entry(hash, track);
    }

    /** True if a fix that does not fit a track of its identity is an old position of that track's object. */
    boolean isOldFixOf(Track holder, Report fix) {
        if (!Identities.isFresh(holder, fix.timeMs) || Identities.followsItsLastFix(holder, fix)) {
            return false;
        }
        boolean fromAStranger = holder.fixSensors != 0 && (holder.fixSensors & fix.sensor.bit()) == 0;
        // A transponder whose position has frozen repeats its own last fix.
        return (wasTakenBy(holder, fix) && (fromAStranger || fix.fingerprint != holder.lastFix))
                || (fromAStranger && liesInTheWakeOf(holder, fix));
    }

    private boolean wasTakenBy(Track track, Report fix) {
        long hash = hash(fix);
        return fixes.length > 0 && fixes[(int) hash & (REMEMBERED - 1)] == entry(hash, track);
    }

    /** This serves when the first reception was missed, or came before this tracker started. */
    private boolean liesInTheWakeOf(Track track, Report fix) {
        double speedMps = track.speedMps();
        if (speedMps < 2 * track.errMps || !fix.hasVelocity()) {
            return false;
        }
        offset.between(track.latE7, track.lonE7, fix.position.latE7, fix.position.lonE7);
        double asternM = -(offset.east * track.eastMps + offset.north * track.northMps) / speedMps;
        double abeamM = Math.abs(offset.east * track.northMps - offset.north * track.eastMps) / speedMps;
        return asternM > WAKE_M
                && asternM < LONGEST_DELAY_S * speedMps
                && abeamM < WAKE_M + WAKE_SPREAD * asternM
                && Math.hypot(fix.velocity.east - track.eastMps, fix.velocity.north - track.northMps) < speedMps / 2;
    }

    private static long hash(Report fix) {
        return HashCommon.murmurHash3(HashCommon.mix(fix.identity) + fix.fingerprint);
    }

    private static long entry(long hash, Track track) {
        return (hash & -(1L << 32)) | (track.id & 0xffffffffL);
    }
}
