package harborwatch.picture.alerts;

import harborwatch.model.alert.Alert;
import harborwatch.picture.follow.Barriers;
import harborwatch.picture.follow.Loop;
import harborwatch.picture.port.PictureException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One read of the alerts. It waits until the copy of each shard covers all that any client has seen, or that shard is missing. */
final class AlertRead {
    private static final long DEADLINE_MS = 3_000;
    /** For a shard that was missing already. */
    private static final long SHORT_DEADLINE_MS = 300;
    /** The cursor must fit an address, also when a stream has added to it. */
    private static final int MOST_FLOORS = 500;

    private static final int MOST_ROUNDS = 5;

    final CompletableFuture<AlertList> result = new CompletableFuture<>();

    private final Loop loop;
    private final Predicate<Alert> isWanted;
    private long cameAtAwakeMs;
    private Barriers barriers;
    private int loads = -1;
    private int rounds;
    /** Where the copies stood before the barriers were asked for. These cover all that led up to it. */
    private AlertCursor beforeBarriers = new AlertCursor(0);

    AlertRead(Loop loop, Predicate<Alert> isWanted) {
        this.loop = loop;
        this.isWanted = isWanted;
        barriers = new Barriers(loop);
    }

    /** Returns true when it is over. */
    boolean poll(List<ShardAlerts> shards) {
        // An alert that moves between the loading of two tables can be in neither. A barrier after both has its
        // arrival.
        int loadsNow = shards.stream().mapToInt(ShardAlerts::loads).sum();
        if (loadsNow != loads) {
            cameAtAwakeMs = loads < 0 ? loop.awakeMs() : cameAtAwakeMs;
            loads = loadsNow;
            barriers = new Barriers(loop);
        }
        List<ShardAlerts> behind = shards.stream()
                .filter(copy -> copy.journal() == null || !copy.reaches(barriers.sequence(copy.shard)))
                .toList();
        long waitedMs = loop.awakeMs() - cameAtAwakeMs;
        boolean areMissing = behind.size() < shards.size()
                && behind.stream()
                        .allMatch(copy -> copy.isMissing() && barriers.sequence(copy.shard) == Barriers.UNKNOWN);
        if (behind.size() == shards.size() && waitedMs >= DEADLINE_MS) {
            result.completeExceptionally(PictureException.unconfirmed(numbersOf(behind)));
        } else if ((behind.isEmpty() && !shards.isEmpty())
                || waitedMs >= (areMissing ? SHORT_DEADLINE_MS : DEADLINE_MS)) {
            endRound(shards, behind);
        }
        return result.isDone();
    }

    private void endRound(List<ShardAlerts> shards, List<ShardAlerts> missing) {
        var cursor = new AlertCursor(loop.context().wallTimeMs().getAsLong());
        Map<Long, Alert> sure = new HashMap<>();
        Map<Long, Alert> unsure = new HashMap<>();
        for (ShardAlerts copy : shards) {
            boolean isMissing = missing.contains(copy);
            cursor.moveTo(
                    copy.shard,
                    isMissing ? null : Objects.requireNonNull(copy.journal()).end());
            keepNewest(copy.held, isMissing ? unsure : sure);
            // Any missing shard may have taken it in, and changed it.
            keepNewest(copy.leaving, missing.isEmpty() ? sure : unsure);
        }
        unsure.keySet().removeAll(sure.keySet());
        // The version before one that is newer than the barriers may not have reached its own shard's copy.
        sure.values().stream()
                .filter(alert -> isAfterBarrier(alert.origin(), shards) || isAfterBarrier(alert.previous(), shards))
                .filter(alert -> !hasItsPastIn(cursor, alert))
                .forEach(cursor::onGivenEarly);
        if (cursor.floors.size() <= MOST_FLOORS) {
            result.complete(new AlertList(
                    wanted(sure).toList(), numbersOf(missing), wanted(unsure).toList(), cursor.text()));
        } else if (++rounds < MOST_ROUNDS) {
            beforeBarriers = cursor;
            barriers = new Barriers(loop);
            cameAtAwakeMs = loop.awakeMs();
        } else {
            result.completeExceptionally(new PictureException(
                    PictureException.Reason.UNAVAILABLE, "the alerts are changing too fast to be listed; ask again"));
        }
    }

    private boolean hasItsPastIn(AlertCursor cursor, Alert alert) {
        Alert.Origin before = alert.previous();
        return cursor.covers(alert.origin().shard(), alert.origin().sequence())
                && (before == null || beforeBarriers.covers(before.shard(), before.sequence()));
    }

    private boolean isAfterBarrier(Alert.@Nullable Origin origin, List<ShardAlerts> shards) {
        return origin != null
                && (origin.shard() >= shards.size() || origin.sequence() > barriers.sequence(origin.shard()));
    }

    private Stream<Alert> wanted(Map<Long, Alert> alerts) {
        return alerts.values().stream().filter(isWanted);
    }

    private static void keepNewest(Map<Long, Alert> from, Map<Long, Alert> into) {
        from.forEach(
                (id, alert) -> into.merge(id, alert, (one, other) -> one.version() >= other.version() ? one : other));
    }

    private static List<Integer> numbersOf(List<ShardAlerts> shards) {
        return shards.stream().map(copy -> copy.shard).toList();
    }
}
