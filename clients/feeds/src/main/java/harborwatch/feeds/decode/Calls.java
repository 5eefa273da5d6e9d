package harborwatch.feeds.decode;

import harborwatch.model.Condition;
import harborwatch.model.DistressLane;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.NavStatus;
import harborwatch.model.Observations;
import harborwatch.model.alert.Sighting.Match;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Joins the distress that craft signal apart from their positions to those positions, by identity and place. A call and a position
 * may come from different sources, so all the inputs of a feed share one. Thread-safe.
 */
public final class Calls {
    /** A call is repeated about every four minutes until it is answered, and a ship at anchor reports every three. */
    public static final long LIFE_MS = 15 * Units.MINUTE;

    /** The cluster refuses a report that is 5 s ahead. */
    static final long MOST_LEAD_MS = 3_000;

    private static final int MOST_NAMESAKES = 8;

    /**
     * @param emergency {@link Emergency#NONE} once it is cancelled
     * @param saidMs when it was heard, or just after the word that it follows, since the cluster orders them by this alone
     * @param place null unless it stated one, which then follows the craft
     */
    private record Call(
            Emergency emergency,
            long heardMs,
            long saidMs,
            long untilMs,
            @Nullable Sighting place) {
        boolean cancels() {
            return emergency == Emergency.NONE;
        }
    }

    /** The last word of each craft with an identity, in the order in which they came. */
    private final Map<Long, List<Call>> calls = new Recent<>(10_000);

    private final Map<Long, Sighting> sightings = new Recent<>(200_000);

    /** Where each craft's last call put it. A position that is old or typed in gets a track of its own, on any shard. */
    private final Map<Long, Sighting> placesOfCalls = new Recent<>(10_000);

    /** The time of each craft's last report that signalled distress by itself. */
    private final Map<Long, Long> ownSignalsMs = new Recent<>(10_000);

    /** When each identity's positions last leapt further than one craft could, as if two had it. */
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
    synchronized void open(long identity, Emergency emergency, long timeMs, long untilMs, @Nullable Sighting stated) {
        note(identity, new Call(emergency, timeMs, timeMs, untilMs, stated));
    }

    /** It follows the craft's own signals, even if a fast clock has dated those. */
    synchronized void cancel(long identity, long timeMs, @Nullable Sighting stated) {
        long saidMs = Math.clamp(ownSignalsMs.getOrDefault(identity, 0L) + 1, timeMs, timeMs + MOST_LEAD_MS);
        note(identity, new Call(Emergency.NONE, timeMs, saidMs, timeMs + LIFE_MS, stated));
    }

    /** The time by which the cluster is to order the craft's word that was heard then. */
    synchronized long saidMs(long identity, long heardMs) {
        Call last = lastWord(identity, call -> call.heardMs == heardMs);
        return last == null ? heardMs : last.saidMs;
    }

    private void note(long identity, Call word) {
        Predicate<Call> isOwn = call -> mayBeFrom(call, word.place);
        Call last = lastWord(identity, isOwn);
        long saidMs = word.saidMs;
        if (last != null && last.heardMs <= word.heardMs) {
            saidMs = Math.max(saidMs, last.saidMs + (last.cancels() == word.cancels() ? 0 : 1));
        } else if (last != null && last.heardMs - word.heardMs < LIFE_MS) {
            // The craft has said something since, as when this came over a link that had stalled.
            return;
        }
        List<Call> words = calls.computeIfAbsent(identity, _ -> new ArrayList<>());
        words.removeIf(isOwn);
        words.add(new Call(word.emergency, word.heardMs, saidMs, word.untilMs, word.place));
        if (words.size() > MOST_NAMESAKES) {
            words.removeFirst();
        }
    }

    /** A word that states no place is that of the craft which this feed sees. */
    private boolean mayBeFrom(Call call, @Nullable Sighting craft) {
        if (craft == null) {
            return true;
        }
        Sighting caller = call.place == null ? sightings.get(craft.identity()) : call.place;
        return caller == null || caller.mayBe(craft);
    }

    synchronized boolean isCancelled(String identity, long timeMs, @Nullable Sighting stated) {
        Call call = at(Identity.keyOf(identity), timeMs, each -> mayBeFrom(each, stated));
        return call != null && call.cancels();
    }

    synchronized boolean isOpen(String identity, long timeMs) {
        return at(Identity.keyOf(identity), timeMs, call -> !call.cancels()) != null;
    }

    /** Whether a stated place is surely that of the craft which was last seen, or of its call. */
    synchronized boolean isOfLastSeen(Sighting stated) {
        Sighting last = sightings.get(stated.identity());
        Sighting called = placesOfCalls.get(stated.identity());
        return last != null
                && (last.match(stated) == Match.SAME
                        || (called != null && called.match(stated) == Match.SAME && called.mayBe(last)));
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
    synchronized void onPosition(Observations rows, int row, long arrivalMs) {
        long identity = rows.identity[row];
        if (identity == Identity.NONE) {
            return;
        }
        Sighting seen = Sighting.of(rows, row);
        see(seen, arrivalMs);
        Call call = calls.containsKey(identity) ? follow(seen) : null;
        char condition = rows.condition[row];
        if (call != null && Condition.emergency(condition) != Emergency.NONE && !seen.isFix()) {
            placesOfCalls.put(identity, seen);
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

    private void see(Sighting seen, long arrivalMs) {
        Sighting last = sightings.get(seen.identity());
        // One that a wrong clock has dated ahead would else stay for good.
        long latestMs = arrivalMs == Decoding.NO_TIME ? seen.timeMs() + Units.DAY : arrivalMs + MOST_LEAD_MS;
        if (last != null) {
            boolean isAnothers = !last.mayBe(seen) && !last.mayHaveSailedTo(seen);
            if (isAnothers) {
                leaptMs.merge(seen.identity(), Math.min(seen.timeMs(), latestMs), Math::max);
            }
            boolean isOlder = seen.timeMs() < last.timeMs() && last.timeMs() <= latestMs;
            boolean isRougher = seen.errM() > last.errorAt(seen.timeMs());
            boolean isAnothersCall =
                    isAnothers && last.isFix() && !seen.isFix() && seen.timeMs() - last.timeMs() < LIFE_MS;
            if (isOlder || isRougher || isAnothersCall) {
                return;
            }
        }
        sightings.put(seen.identity(), seen);
    }

    /** The word that holds for a craft. One that states no place holds for each bearer of its identity. */
    private @Nullable Call follow(Sighting seen) {
        Call call = at(seen.identity(), seen.timeMs(), each -> each.place == null || each.place.mayBe(seen));
        if (call != null && call.place != null && seen.timeMs() > call.place.timeMs()) {
            var moved = new Call(call.emergency, call.heardMs, call.saidMs, call.untilMs, seen.asStated());
            Collections.replaceAll(calls.getOrDefault(seen.identity(), List.of()), call, moved);
        }
        return call;
    }

    private @Nullable Call lastWord(long identity, Predicate<Call> fits) {
        return calls.getOrDefault(identity, List.of()).reversed().stream()
                .filter(fits)
                .findFirst()
                .orElse(null);
    }

    private @Nullable Call at(long identity, long timeMs, Predicate<Call> fits) {
        Call call = lastWord(identity, fits);
        return call != null && timeMs >= call.heardMs - (call.cancels() ? 0 : LIFE_MS) && timeMs <= call.untilMs
                ? call
                : null;
    }
}
