package harborwatch.tracking.association;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;

/**
 * Bounds the tracks that distress, which is never refused, starts in a full tracker. The sensors share them equally, so one that
 * invents beacons takes no room from the others. A real beacon repeats itself, so second calls have shares of their own. The
 * shares are counted from the tracks, so a takeover does not renew them.
 */
final class DistressShares {
    /** For first calls, and as many for second ones. */
    private static final int SHARED_TRACKS = 1_000;

    /** Over a minute of all that one sensor may send. */
    private static final int MOST_REMEMBERED = 40_000;

    private final Tracks tracks;
    // By sensor, the tracks of callers that have been heard once, and more often.
    private final Int2IntOpenHashMap heardOnce = new Int2IntOpenHashMap();
    private final Int2IntOpenHashMap heardAgain = new Int2IntOpenHashMap();
    private final LongLinkedOpenHashSet trackless = new LongLinkedOpenHashSet();
    private long recountAwakeMs = Long.MIN_VALUE;

    enum Room {
        FOR_A_FIRST_CALL,
        FOR_A_SECOND_CALL,
        NONE
    }

    DistressShares(Tracks tracks) {
        this.tracks = tracks;
    }

    /** Call it for a signal that fits no track. */
    Room claim(Report call) {
        recountIfDue();
        if (take(heardOnce, call)) {
            return Room.FOR_A_FIRST_CALL;
        }
        if (!call.hasIdentity()) {
            return Room.NONE;
        }
        boolean isSecond = !trackless.addAndMoveToLast(call.identity);
        if (trackless.size() > MOST_REMEMBERED) {
            trackless.removeFirstLong();
        }
        return isSecond && take(heardAgain, call) ? Room.FOR_A_SECOND_CALL : Room.NONE;
    }

    private static boolean take(Int2IntOpenHashMap held, Report call) {
        boolean fits = held.get(call.sensor.key) < SHARED_TRACKS / Math.max(1, held.size());
        if (fits) {
            held.addTo(call.sensor.key, 1);
        }
        return fits;
    }

    private void recountIfDue() {
        if (tracks.clock.awakeMs() < recountAwakeMs) {
            return;
        }
        recountAwakeMs = tracks.clock.awakeMs() + Tuning.REVIEW_MS;
        heardOnce.clear();
        heardAgain.clear();
        tracks.forEachRead(track -> {
            if (hasCalled(track) && !track.isGhost()) {
                (track.hits > 1 ? heardAgain : heardOnce).addTo(track.lastSensorKey, 1);
            }
        });
    }

    /** A caller that has cancelled keeps its track. */
    private static boolean hasCalled(Track track) {
        return track.isInDistress() || track.isOnlyCalled || track.distressMs > 0;
    }
}
