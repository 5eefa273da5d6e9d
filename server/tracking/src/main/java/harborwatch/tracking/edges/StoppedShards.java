package harborwatch.tracking.edges;

import harborwatch.tracking.Territory;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;

/**
 * A shard that has stopped can neither hand its tracks over nor end them, so they stay live for every reader. A new track
 * that may have come out of its water is therefore unconfirmed until the shard is back, and the two can be compared. See
 * journal/leaving-a-stopped-shard.md.
 */
public final class StoppedShards {
    private static final long POLL_MS = 250;
    /** A stop is noticed this late at most. */
    private static final long UNNOTICED_MS = 5_000;
    /** Until a track has had more reports, its course may prove to be another. */
    private static final int HITS_TO_KNOW_COURSE = 3;

    private static final long NEWLY_NAMED_MS = 15_000;

    /** A craft can have sailed unreported for so long, and for longer where no sensor covers the edge. */
    private static final long SHORTEST_UNSEEN_MS = 65_000;

    private static final long LONGEST_UNSEEN_MS = 300_000;
    private static final double FURTHEST_M = 15_000;
    /** A shard keeps a track that lies just past its edge. */
    private static final double MARGIN_M = 60;

    private static final double ERRORS = 3;
    /** A craft whose speed is unknown was reported within this time of crossing. */
    private static final double UNKNOWN_SPEED_S = 10;

    private final Territory territory;
    private final Borders borders;
    private final AwakeClock clock;
    private final Int2LongMap stoppedAtMs = new Int2LongOpenHashMap();
    private final Int2LongMap lastStoppedAwakeMs = new Int2LongOpenHashMap();
    private final Position place = new Position();
    private long polledAwakeMs = -POLL_MS;

    StoppedShards(Territory territory, Borders borders, AwakeClock clock) {
        this.territory = territory;
        this.borders = borders;
        this.clock = clock;
    }

    /** Call it at the start of each step. */
    public void poll() {
        if (clock.awakeMs() - polledAwakeMs >= POLL_MS) {
            polledAwakeMs = clock.awakeMs();
            stoppedAtMs.keySet().removeIf(territory::isReachable);
            territory
                    .others()
                    .filter(other -> !territory.isReachable(other))
                    .forEach(other -> stoppedAtMs.putIfAbsent(other, clock.nowMs()));
            stoppedAtMs.keySet().forEach((int shard) -> lastStoppedAwakeMs.put(shard, clock.awakeMs()));
        }
    }

    /** True if a shard within a distance of where a track was last seen is stopped, or lately was. */
    public boolean wasAnyAround(Track track, double distanceM, long withinMs) {
        return !lastStoppedAwakeMs.isEmpty()
                && Arrays.stream(borders.neighboursAround(track, distanceM))
                        .anyMatch(shard ->
                                lastStoppedAwakeMs.getOrDefault(shard, Long.MIN_VALUE) > clock.awakeMs() - withinMs);
    }

    /** Call it when a track is first proven. */
    public void findOrigin(Track track) {
        int before = track.custody.cameFrom;
        track.custody.cameFrom = Track.NONE;
        if (!stoppedAtMs.isEmpty()) {
            for (int shard : borders.neighboursAround(track, FURTHEST_M)) {
                if (stoppedAtMs.containsKey(shard) && mayHaveLeft(track, shard)) {
                    track.custody.cameFrom = shard;
                }
            }
        }
        if (track.custody.cameFrom != before) {
            track.trackerStateIsDue();
        }
    }

    /** True for a live track whose object a stopped shard may be showing too. */
    public boolean mayShow(Track track) {
        if (!stoppedAtMs.isEmpty() && isNewcomer(track)) {
            findOrigin(track);
        }
        if (track.custody.cameFrom == Track.NONE) {
            return false;
        }
        if (!territory.isReachable(track.custody.cameFrom)) {
            track.doubts.doubtedAwakeMs = clock.awakeMs();
        }
        if (clock.awakeMs() - Tuning.OUTAGE_MS > track.doubts.doubtedAwakeMs) {
            track.custody.cameFrom = Track.NONE;
        }
        return track.custody.cameFrom != Track.NONE;
    }

    /** An older track can take the name of a craft that has come out. */
    private boolean isNewcomer(Track track) {
        long firstMs = track.hasIdentity() ? track.transponder.firstMs : track.birthMs;
        return (track.hits <= HITS_TO_KNOW_COURSE
                        || (track.custody.cameFrom == Track.NONE && track.timeMs - firstMs < NEWLY_NAMED_MS))
                && stoppedAtMs.values().longStream().anyMatch(atMs -> firstMs > atMs - UNNOTICED_MS);
    }

    /** Looks astern, in squares that grow with the distance. */
    private boolean mayHaveLeft(Track track, int shard) {
        long unseenMs = Math.min(clock.nowMs() - stoppedAtMs.get(shard) + SHORTEST_UNSEEN_MS, LONGEST_UNSEEN_MS);
        double speedMps = track.speedMps();
        double furthestM = Math.min(speedMps * (track.spanMs() + unseenMs) * 1e-3, FURTHEST_M);
        double leastHalfM = MARGIN_M + ERRORS * (track.errM + UNKNOWN_SPEED_S * track.errMps);
        for (double asternM = 0, halfM; asternM <= furthestM; asternM += halfM) {
            halfM = leastHalfM + Tuning.OFF_COURSE_SHARE * asternM;
            long thenMs = track.timeMs - (asternM == 0 ? 0 : (long) (1_000 * asternM / speedMps));
            for (int corner = 0; corner < 4; corner++) {
                track.positionAt(thenMs, place).move(corner < 2 ? halfM : -halfM, corner % 2 == 0 ? halfM : -halfM);
                if (territory.ownerAt(place.latE7, place.lonE7) == shard) {
                    return true;
                }
            }
        }
        return false;
    }
}
