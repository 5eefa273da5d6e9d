package harborwatch.picture.alerts;

import harborwatch.model.alert.Alert;
import harborwatch.picture.follow.Loop;
import harborwatch.picture.port.PictureException;
import harborwatch.stream.commit.LogPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives a stream, once each, the alerts that its list lacked because their shard was missing. See journal/joining-a-stream.md.
 *
 * <p>An alert moves between shards with no new version, so nothing in it says whether it was listed. The cursor therefore counts its
 * releases from the shards that the stream follows, less its arrivals there. One that has arrived more often came from outside,
 * and so does the whole table of a shard that joins. The logs are read in any order, so a count is believed only if its alert lay
 * still between two reads of all shards.
 */
final class Unlisted {
    /** The cursor must fit an address. */
    private static final int MOST_COUNTED = 1_000;

    private static final long TIDY_EVERY_MS = 10_000;

    /** Under the time for which a missing shard had been silent, and over what the clocks differ by. */
    private static final long SKEW_MS = 1_000;

    /** A client may still hold an alert that closed so long before its shard was found missing. */
    private static final long CLOSED_LATELY_MS = 15 * 60_000;

    /** What a read found, at one moment. */
    private record Look(AlertList list, AlertCursor place, Set<Long> heldByReturned) {}

    private final Loop loop;
    private final AlertCursor cursor;
    private final List<Look> looks = new ArrayList<>();
    private @Nullable AlertRead read;
    private long tidyAtMs = Long.MIN_VALUE;

    Unlisted(Loop loop, AlertCursor cursor) {
        this.loop = loop;
        this.cursor = cursor;
    }

    /** The stream has passed this change, and given what it published. */
    void count(Change change, List<Alert> published) {
        if (cursor.isComplete()) {
            return;
        }
        change.puts().forEach(alert -> add(alert.id(), -1));
        for (Alert alert : published) {
            cursor.moves.computeIfPresent(alert.id(), (_, count) -> Math.max(0, count));
            Alert.Origin before = alert.previous();
            if (before != null && isNewAndUnfollowed(before)) {
                cursor.onGivenEarly(alert);
            }
        }
        change.released().forEach(id -> add(id, 1));
        if (cursor.hasMissing()) {
            cursor.moves.values().removeIf(count -> count == 0);
        }
    }

    /** Returns what the client is now known to lack, in the order in which to give it. */
    List<Alert> poll(List<ShardAlerts> shards) {
        if (cursor.moves.size() + cursor.floors.size() > MOST_COUNTED) {
            throw new PictureException(
                    PictureException.Reason.GONE,
                    "too many alerts have moved while a shard was missing; read the list of alerts again");
        }
        if (looks.size() < 2) {
            look(shards);
        } else if (cursor.coversAllOf(looks.getLast().place)) {
            List<Alert> lacking = canSettle(shards) ? settle(looks.getFirst(), shards) : List.of();
            looks.clear();
            tidyAtMs = loop.nowMs() + TIDY_EVERY_MS;
            return lacking;
        }
        return List.of();
    }

    /** Once no shard is missing, only the alerts that were then on the move are still in doubt. */
    private void add(long id, int step) {
        if (cursor.hasMissing() || cursor.moves.containsKey(id)) {
            cursor.moves.merge(id, step, Integer::sum);
        }
    }

    private void look(List<ShardAlerts> shards) {
        if (read == null && (!looks.isEmpty() || isDue(shards))) {
            read = new AlertRead(loop, _ -> true);
        }
        if (read != null && read.poll(shards)) {
            if (read.result.state() == Future.State.SUCCESS) {
                AlertList list = read.result.resultNow();
                AlertCursor place = AlertCursor.parse(list.cursor());
                Set<Long> held = returned(place, shards).stream()
                        .flatMap(copy -> copy.held.keySet().stream())
                        .collect(Collectors.toSet());
                looks.add(new Look(list, place, held));
            }
            read = null;
        }
    }

    private boolean isDue(List<ShardAlerts> shards) {
        if (!cursor.hasMissing()) {
            return !cursor.moves.isEmpty();
        }
        return shards.stream().anyMatch(copy -> cursor.position(copy.shard) == null && !copy.isMissing())
                || cursor.moves.values().stream().anyMatch(count -> count < 0 || loop.nowMs() >= tidyAtMs);
    }

    private List<ShardAlerts> returned(AlertCursor place, List<ShardAlerts> shards) {
        return shards.stream()
                .filter(copy -> cursor.position(copy.shard) == null && place.position(copy.shard) != null)
                .toList();
    }

    /** Both reads are of the same shards, and the copies have every change since the first. */
    private boolean canSettle(List<ShardAlerts> shards) {
        Look first = looks.getFirst();
        return first.list.missingShards().equals(looks.getLast().list.missingShards())
                && shards.stream().allMatch(copy -> {
                    LogPosition place = first.place.position(copy.shard);
                    Journal journal = copy.journal();
                    return place == null || (journal != null && journal.reachesBackTo(place));
                });
    }

    private List<Alert> settle(Look first, List<ShardAlerts> shards) {
        Set<Long> restless = changedSince(first.place, shards);
        List<ShardAlerts> returned = returned(first.place, shards);
        first.heldByReturned.forEach(id -> add(id, -1));
        List<Alert> lacking = new ArrayList<>(publishedUnfollowed(first, returned));
        for (Alert alert : first.list.alerts()) {
            boolean isOnItsWay = shards.stream().noneMatch(copy -> copy.held.containsKey(alert.id()));
            // What the count is for one that the client has.
            int known = isOnItsWay && !restless.contains(alert.id()) ? 1 : 0;
            add(alert.id(), 0);
            if (isNewAndUnfollowed(alert.origin())) {
                cursor.moves.merge(alert.id(), 1, Math::max);
            } else if (!restless.contains(alert.id()) && cursor.moves.containsKey(alert.id())) {
                if (cursor.moves.remove(alert.id()) < known && isOfInterest(alert) && !cursor.isOutdated(alert)) {
                    lacking.add(alert);
                }
            }
        }
        returned.forEach(copy -> cursor.join(copy.shard, Objects.requireNonNull(first.place.position(copy.shard))));
        if (cursor.hasMissing()) {
            cursor.moves.values().removeIf(count -> count == 0);
        } else {
            cursor.moves.keySet().retainAll(restless);
        }
        return lacking;
    }

    /** The versions that shards have published since they returned. While a shard is still missing, each needs a floor. */
    private List<Alert> publishedUnfollowed(Look first, List<ShardAlerts> returned) {
        var versions = new ArrayList<>(first.list.alerts());
        for (ShardAlerts copy : returned) {
            Objects.requireNonNull(copy.journal()).since(0).stream()
                    .filter(change ->
                            first.place.covers(copy.shard, change.position().sequence()))
                    .forEach(change -> versions.addAll(change.published(copy.shard)));
        }
        List<Alert> lacking = versions.stream()
                .filter(alert -> isNewAndUnfollowed(alert.origin()) && !cursor.isOutdated(alert))
                // One from after the place where its shard joins is yet to be read there.
                .filter(alert -> first.place.position(alert.origin().shard()) == null
                        || first.place.covers(
                                alert.origin().shard(), alert.origin().sequence()))
                .distinct()
                .sorted(Comparator.comparingLong(Alert::version))
                .toList();
        if (!first.list.missingShards().isEmpty()) {
            lacking.forEach(cursor::onGivenEarly);
        }
        return lacking;
    }

    private boolean isNewAndUnfollowed(Alert.Origin origin) {
        return !cursor.follows(origin) && origin.timeMs() > cursor.beganMs - SKEW_MS;
    }

    private boolean isOfInterest(Alert alert) {
        return alert.wasOpenIn(cursor.beganMs - CLOSED_LATELY_MS, Long.MAX_VALUE);
    }

    private static Set<Long> changedSince(AlertCursor place, List<ShardAlerts> shards) {
        var ids = new HashSet<Long>();
        for (ShardAlerts copy : shards) {
            LogPosition from = place.position(copy.shard);
            Journal journal = copy.journal();
            if (from != null && journal != null) {
                for (Change change : journal.since(from.sequence())) {
                    change.puts().forEach(alert -> ids.add(alert.id()));
                    ids.addAll(change.released());
                    ids.addAll(change.deleted());
                }
            }
        }
        return ids;
    }
}
