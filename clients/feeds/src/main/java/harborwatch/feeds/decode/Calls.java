package harborwatch.feeds.decode;

import harborwatch.model.Condition;
import harborwatch.model.DistressLane;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.NavStatus;
import harborwatch.model.Observations;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Joins the distress that craft signal apart from their positions to those positions, by identity. A call and a position
 * may come from different sources, so all the inputs of a feed share one. Thread-safe.
 */
public final class Calls {
    /** A call is repeated about every four minutes until it is answered, and a ship at anchor reports every three. */
    public static final long LIFE_MS = 15 * Units.MINUTE;

    /** The cluster refuses a report that is 5 s ahead. */
    static final long MOST_LEAD_MS = 3_000;

    /**
     * @param emergency {@link Emergency#NONE} once it is cancelled
     * @param saidMs when it was heard, or just after the word that it follows, since the cluster orders them by this alone
     */
    private record Call(Emergency emergency, long heardMs, long saidMs, long untilMs) {
        boolean cancels() {
            return emergency == Emergency.NONE;
        }
    }

    private final Map<Long, Call> calls = new Recent<>(10_000);
    private final Map<Long, Sighting> sightings = new Recent<>(200_000);

    /** Where each craft's last call put it. A position that is old or typed in gets a track of its own, on any shard. */
    private final Map<Long, Sighting> placesOfCalls = new Recent<>(10_000);

    /** The time of each craft's last report that signalled distress by itself. */
    private final Map<Long, Long> ownSignalsMs = new Recent<>(10_000);

    /** When each identity's fixes last leapt further than one craft could, as if two had it. */
    private final Map<Long, Long> leaptMs = new Recent<>(10_000);

    /** By the name of an alert, which may be all that its cancellation gives. */
    private final Map<String, String> senderOfAlert = new Recent<>(10_000);

    synchronized void noteSender(String alert, String sender) {
        senderOfAlert.put(alert, sender);
    }

    synchronized String senderOf(String alert, String otherwise) {
        return senderOfAlert.getOrDefault(alert, otherwise);
    }

    /** Marks the craft's positions for a while, so that the alarm is raised even if the cluster misses the call itself. */
    synchronized void open(long identity, Emergency emergency, long timeMs, long untilMs) {
        note(identity, emergency, timeMs, timeMs, untilMs);
    }

    /** It follows the craft's own signals, even if a fast clock has dated those. */
    synchronized void cancel(long identity, long timeMs) {
        long saidMs = Math.clamp(ownSignalsMs.getOrDefault(identity, 0L) + 1, timeMs, timeMs + MOST_LEAD_MS);
        note(identity, Emergency.NONE, timeMs, saidMs, timeMs + LIFE_MS);
    }

    /** Whether the craft has said something since, as when this came over a link that had stalled. */
    private boolean isOutdated(long identity, long timeMs) {
        Call last = calls.get(identity);
        return last != null && last.heardMs > timeMs && last.heardMs - timeMs < LIFE_MS;
    }

    /** The time by which the cluster is to order the craft's word that was heard then. */
    synchronized long saidMs(long identity, long heardMs) {
        Call last = calls.get(identity);
        return last != null && last.heardMs == heardMs ? last.saidMs : heardMs;
    }

    private void note(long identity, Emergency emergency, long heardMs, long soonestMs, long untilMs) {
        if (isOutdated(identity, heardMs)) {
            return;
        }
        Call last = calls.get(identity);
        long saidMs = soonestMs;
        if (last != null && last.heardMs <= heardMs) {
            saidMs = Math.max(saidMs, last.saidMs + (last.cancels() == (emergency == Emergency.NONE) ? 0 : 1));
        }
        calls.put(identity, new Call(emergency, heardMs, saidMs, untilMs));
    }

    synchronized boolean isCancelled(String identity, long timeMs) {
        Call call = at(Identity.keyOf(identity), timeMs);
        return call != null && call.cancels();
    }

    synchronized boolean isOpen(String identity, long timeMs) {
        Call call = at(Identity.keyOf(identity), timeMs);
        return call != null && !call.cancels();
    }

    synchronized @Nullable Sighting lastSighting(long identity) {
        return sightings.get(identity);
    }

    /** Whether two craft may have the identity, so that its last sighting need not be of the one that speaks. */
    synchronized boolean mayBeShared(long identity, long timeMs) {
        Long lastMs = leaptMs.get(identity);
        return lastMs != null && timeMs - lastMs < LIFE_MS;
    }

    synchronized @Nullable Sighting takePlaceOfCall(long identity) {
        return placesOfCalls.remove(identity);
    }

    /** Notes where a craft is, and marks the report if the craft has a call open. */
    synchronized void onPosition(Observations rows, int row) {
        long identity = rows.identity[row];
        if (identity == Identity.NONE) {
            return;
        }
        Sighting last = sightings.get(identity);
        if (last != null && last.isOutOfReachOf(rows, row)) {
            leaptMs.put(identity, rows.time[row]);
        }
        // A rough position, such as a radio's, does not displace a better one.
        if (last == null || !(rows.errM[row] > last.errorAt(rows.time[row]))) {
            sightings.put(identity, Sighting.of(rows, row));
        }
        Call call = calls.isEmpty() ? null : at(identity, rows.time[row]);
        char condition = rows.condition[row];
        if (call != null && Condition.emergency(condition) != Emergency.NONE && Float.isNaN(rows.speedMps[row])) {
            placesOfCalls.put(identity, Sighting.of(rows, row));
        }
        if (DistressLane.isDistress(rows, row) && !rows.hasSignalAge(row)) {
            ownSignalsMs.put(identity, rows.time[row]);
        }
        if (call != null && !call.cancels() && Condition.emergency(condition) == Emergency.NONE) {
            boolean test = Condition.navStatus(condition) == NavStatus.BEACON_TEST;
            rows.condition[row] =
                    Condition.with(test ? Condition.with(condition, NavStatus.UNKNOWN) : condition, call.emergency);
            rows.setSignalTime(row, call.saidMs);
        }
    }

    private @Nullable Call at(long identity, long timeMs) {
        Call call = calls.get(identity);
        return call != null && timeMs >= call.heardMs - (call.cancels() ? 0 : LIFE_MS) && timeMs <= call.untilMs
                ? call
                : null;
    }
}
