package harborwatch.tracking.track;

import harborwatch.model.Identity;
import harborwatch.tracking.estimation.Motion;
import org.jspecify.annotations.Nullable;

/**
 * What one transponder has said, kept apart from the track that it rides on. So it can be disbelieved while the track
 * goes on, or move to another track. Times are event times.
 */
public final class Transponder {
    private static final double LONGEST_INTERVAL_S = 250;
    public static final double AT_REST_S = 180;
    /** Archives keep one report a minute. */
    public static final double SLOWEST_UNDER_WAY_S = 65;

    private static final double INTERVAL_MEMORY = 0.8;
    private static final double DUE_INTERVALS = 1.2;

    /** Receivers' clocks differ, so one transmission can come with times this far apart. */
    public static final long ECHO_MS = 2_200;

    /** The time of its first fix, and of the newest that was believed. */
    public long firstMs;

    public long heardMs;
    /** When it last said anything new, even a false position. */
    public long spokeMs;
    /** The longest recent time between its fixes, or zero if it has been heard once. */
    public float intervalS;
    /** Where its last fix put it. */
    public @Nullable Course fix;
    /** How far from its object that fix may have been. */
    public float reachM;
    /** True if that fix lay on its track. */
    public boolean hasFitted = true;
    /** The sensors that have heard it, by {@code Sensor.bit}; none if it was read from a row. */
    public long receivers;

    public Credit credit = Credit.SOUND;
    /** Scans hold its object on this track, and its fixes say that it is elsewhere. */
    public boolean isParted;
    /** They left it by degrees, as would those of a boat with no echo that had lain alongside. */
    public boolean wasLedAway;
    /** Set while scans miss its track, and see another that has carried on from it. */
    public @Nullable LostEcho lostEcho;
    /** When its track last gave up an echo for being another craft's. */
    public long gaveUpEchoMs;
    /** A second identity that its aircraft has sent, and when each of the two was last heard; see {@code Partners}. */
    public long partner = Identity.NONE;

    public long partnerMs;
    public long ownMs;

    /** The fix with which it began, or took the word again from a namesake. */
    public @Nullable Course opening;
    /** It has kept its rhythm beside another with its identity, so a lost fix does not make it begin anew. */
    public boolean isShared;
    /** The places that its identity has been heard at, once those have surprised its tracks. Its namesakes share this. */
    public @Nullable Rounds rounds;

    /** Its ship lies so near another that, with its own echo faded, it would live on that one's plots. */
    public boolean isHemmedIn;
    /** Since its last fix, scans have found its place empty. What lies there now may be another ship. */
    public boolean wasMissed;

    /** The track that it last gave way to, or zero if that is not known here, and when that one was last in view. */
    public long rivalId;

    public long rivalledMs;

    /** When the other shards are next to be asked whether it has gone to them. */
    public long asksAwakeMs;
    /** Since when no live namesake has been in view though it is shared, or zero. */
    public long soughtAwakeMs;
    /** The identity that it may have had before, or may have now, on another track. */
    public long alias = Identity.NONE;
    /** The time of the position that it keeps repeating under way, or zero. */
    public long stuckMs;

    /** Fingerprints of the last two positions, by which a second reception of one transmission is known. */
    public int lastPrint;

    public int printBefore;
    /** The last fix's time was in whole seconds. */
    public boolean wasTimeCut;

    /** Its last fix lay where the one before led, so the velocity that it states is true. */
    public boolean movesAsSaid;

    public Route route = new Route();
    /** How late a relay passes its fixes on, or zero. */
    public float delayS;
    /** The last of its fixes that a relay has repeated, at the time of the repeat. */
    public @Nullable Course relayedFix;

    public int relayKey;
    /** When that sensor last repeated it, if it sends no identity. */
    public long relayedMs;
    /** Set while its fixes lie off its track. */
    public @Nullable Dissent dissent;

    /** How far its word alone carries its track; see {@code Rivalry}. The worse come later. */
    public enum Credit {
        SOUND,
        /** Another track may have this very transponder, so only one of them is published as live. */
        CONTESTED,
        /** It has jumped away from an object that scans hold, unless it is a second transponder. */
        ASTRAY,
        /** Its object is shown by another track. */
        VOID
    }

    /** Notes a fix that was believed, and is its newest. */
    public void hear(Course newest) {
        if (newest.timeMs() > heardMs) {
            long lastMs = newest.timeMs() > spokeMs ? Math.max(heardMs, spokeMs) : heardMs;
            double gapS = Math.min((newest.timeMs() - lastMs) * 1e-3, LONGEST_INTERVAL_S);
            boolean hasSetOff = gapS < SLOWEST_UNDER_WAY_S / 2 && newest.speedMps() > Motion.ANCHORED_MPS;
            double keptS = INTERVAL_MEMORY * (hasSetOff ? Math.min(intervalS, SLOWEST_UNDER_WAY_S) : intervalS);
            intervalS = (float) Math.max(gapS, keptS);
        }
        if (fix != null && newest.timeMs() - fix.timeMs() > ECHO_MS / 4) {
            movesAsSaid = Route.bearsOut(fix, newest);
        }
        heardMs = newest.timeMs();
        spokeMs = Math.max(spokeMs, heardMs);
        fix = newest;
        isParted = wasLedAway = wasMissed = false;
        route.add(newest);
    }

    /** False while it is in question, so that each change of it must be in the row at once. */
    public boolean isRoutine() {
        return credit == Credit.SOUND
                && !isParted
                && stuckMs == 0
                && alias == Identity.NONE
                && (lostEcho == null || !lostEcho.wasLive);
    }

    /** See {@code Prefetch}. */
    public int fetch() {
        return (int) heardMs + Float.floatToRawIntBits(intervalS) + (fix == null ? 0 : fix.latE7());
    }

    /** True if it should have been heard again by a time. */
    public boolean isOverdueAt(long timeMs) {
        boolean mayRest = fix == null || fix.speedMps() < Motion.ANCHORED_MPS;
        double dueS = intervalS > 0 ? intervalS : mayRest ? AT_REST_S : SLOWEST_UNDER_WAY_S;
        return timeMs - heardMs > DUE_INTERVALS * 1_000 * dueS + ECHO_MS;
    }

    /** True if it has not been heard since another began. */
    public boolean isSilentSince(Transponder newcomer) {
        return heardMs < newcomer.firstMs;
    }

    /** Only this shows two craft at one place. Else one may have left before the other came, or rest on one rough fix. */
    public boolean isHeardInTurnWith(Transponder other) {
        return intervalS > 0 && other.intervalS > 0 && !isSilentSince(other) && !other.isSilentSince(this);
    }

    /** Goes on from what the same transponder has said on another track, more lately. */
    public void carryOn(Transponder other) {
        if (fix == null) {
            firstMs = other.firstMs;
            opening = other.opening;
            alias = other.alias;
        }
        credit = other.credit.compareTo(credit) < 0 ? other.credit : credit;
        // The other's gaps may be ones in which this track had the fixes.
        intervalS = Math.max(intervalS, Math.min(other.intervalS, (other.heardMs - heardMs) * 1e-3f));
        heardMs = other.heardMs;
        spokeMs = Math.max(spokeMs, other.spokeMs);

        fix = other.fix;
        wasMissed = other.wasMissed;
        receivers = other.receivers;
        isShared |= other.isShared;
        stuckMs = other.stuckMs;
        route.carryOn(other.route);
        rounds = other.rounds == null ? rounds : other.rounds;
        delayS = other.delayS;
        if (partner == Identity.NONE) {
            partner = other.partner;
            partnerMs = other.partnerMs;
            ownMs = other.ownMs;
        }
    }
}
