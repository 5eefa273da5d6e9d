package harborwatch.picture.view;

import harborwatch.model.Bbox;
import harborwatch.model.Name;
import harborwatch.model.TrackRows;
import harborwatch.picture.port.PictureException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * One-off reads of the table. Each waits until its {@link Scope} is confirmed, so none is older than anything seen. They
 * share the thread with the views, so they get a bounded part of its time, and like reads get one copy.
 */
public final class Reads {
    /** After this much work, the frames have their turn. */
    private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int TIME_OVER_READING = 3;
    /** One long turn is a pause of the process. */
    private static final long LONGEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Reads of the whole world are answered at every turn, since they share few copies. The others' order is by size. */
    private record Read<T>(
            Scope scope, Bbox box, Predicate<Scope> isEnough, Function<Scope, T> answer, CompletableFuture<T> result) {
        void answerIfDue(long nowMs, boolean hasTime) {
            try {
                boolean isReady = scope.isConfirmed() || isEnough.test(scope);
                if (isReady && hasTime) {
                    result.complete(answer.apply(scope));
                } else if (scope.isOverdue(nowMs)) {
                    throw isReady ? PictureException.busy() : PictureException.unconfirmed(scope.unconfirmed());
                }
            } catch (PictureException e) {
                result.completeExceptionally(e);
            }
        }

        boolean isOfWorld() {
            return box.equals(Bbox.WORLD);
        }
    }

    private record CopyKey(Bbox box, boolean unconfirmed, List<Integer> missingShards) {}

    private final TileTable table;
    private final Mirror mirror;
    private final List<Read<?>> waiting = new ArrayList<>();
    /** Of this turn, in which the table does not change. */
    private final Map<CopyKey, TrackList> copies = new HashMap<>();

    private long nextTurnNanos;

    Reads(TileTable table, Mirror mirror) {
        this.table = table;
        this.mirror = mirror;
        nextTurnNanos = nanos() - TURN_NANOS;
    }

    public CompletableFuture<TrackList> tracks(Bbox box, boolean unconfirmed, boolean mayBePartial) {
        return read(
                box,
                scope -> mayBePartial && hasWaitedForTheRest(scope),
                scope -> copies.computeIfAbsent(
                        new CopyKey(box, unconfirmed, scope.unconfirmed()),
                        _ -> copy(find(box, unconfirmed, scope), scope)));
    }

    public CompletableFuture<Fate> fate(long id) {
        // A track that is found needs no other shard.
        Predicate<Scope> isEnough = scope -> {
            Entry own = table.find(id);
            return (own != null && own.tile.rows.isOnScreen(own.slot) && !scope.withholds(own))
                    || hasWaitedForTheRest(scope);
        };
        return read(Bbox.WORLD, isEnough, scope -> {
            Entry own = table.find(id);
            Tombstones.Tombstone end = table.tombstone(id);
            List<Entry> suppressed = own != null || id == 0
                    ? List.of()
                    : table.entries().stream()
                            .filter(entry -> entry.tile.rows.suppressedFor(entry.slot) == id && !scope.withholds(entry))
                            .toList();
            return new Fate(
                    copyOfOne(own == null || scope.withholds(own) ? List.of() : List.of(own), scope),
                    end == null || !end.status().isFinal() ? null : end.status(),
                    end == null ? 0 : end.survivor(),
                    copyOfOne(suppressed, scope));
        });
    }

    boolean isWaiting() {
        return !waiting.isEmpty();
    }

    void poll(long nowMs) {
        long fromNanos = nanos();
        if (waiting.isEmpty() || fromNanos - nextTurnNanos < 0) {
            return;
        }
        // Those whose caller has gone are cancelled.
        waiting.removeIf(read -> read.result().isDone());
        waiting.sort(Comparator.comparingDouble(read -> areaOf(read.box())));
        waiting.forEach(read -> read.scope().poll(nowMs));
        long turnEndsNanos = nanos() + TURN_NANOS;
        waiting.forEach(read -> read.answerIfDue(nowMs, read.isOfWorld() || nanos() - turnEndsNanos < 0));
        waiting.removeIf(read -> read.result().isDone());
        copies.clear();
        long toNanos = nanos();
        nextTurnNanos = Math.min(
                Math.max(nextTurnNanos, fromNanos - TIME_OVER_READING * TURN_NANOS)
                        + TIME_OVER_READING * (toNanos - fromNanos),
                toNanos + LONGEST_REST_NANOS);
    }

    /** A guess at what a box costs, in no real unit. */
    static double areaOf(Bbox box) {
        double width = (double) box.eastE7() - box.westE7() + (box.crossesAntimeridian() ? 360e7 : 0);
        return width * ((double) box.northE7() - box.southE7());
    }

    private boolean hasWaitedForTheRest(Scope scope) {
        return scope.isPartlyConfirmedForGood(mirror.feeds().loop().nowMs());
    }

    private long nanos() {
        return mirror.feeds().loop().context().nanoTime().getAsLong();
    }

    private <T> CompletableFuture<T> read(Bbox box, Predicate<Scope> isEnough, Function<Scope, T> answer) {
        var result = new CompletableFuture<T>();
        mirror.feeds()
                .loop()
                .post(() -> waiting.add(new Read<>(new Scope(mirror, box), box, isEnough, answer, result)));
        return result;
    }

    private List<Entry> find(Bbox box, boolean unconfirmed, Scope scope) {
        Set<Layer> layers = unconfirmed ? EnumSet.of(Layer.LIVE, Layer.UNCONFIRMED) : EnumSet.of(Layer.LIVE);
        var found = new ArrayList<Entry>();
        List<Tile> tiles = table.tilesIn(box, layers);
        tiles.add(table.overdue());
        for (Tile tile : tiles) {
            for (Entry entry : tile.entries) {
                if (entry != null
                        && layers.contains(Layer.of(tile.rows, entry.slot))
                        && entry.isIn(box)
                        && !scope.withholds(entry)) {
                    found.add(entry);
                }
            }
        }
        return found;
    }

    /** Dated by the track's own shard, since another's time may stand still. */
    private TrackList copyOfOne(List<Entry> entries, Scope scope) {
        return copy(entries, scope, entries.isEmpty() ? scope.logTime() : mirror.logTime(entries.getFirst().shard));
    }

    private TrackList copy(List<Entry> entries, Scope scope) {
        return copy(entries, scope, scope.logTime());
    }

    private TrackList copy(List<Entry> entries, Scope scope, long logTime) {
        int size = entries.size();
        var list = new TrackList(
                new TrackRows(size), new int[size], new long[size], new Name[size], logTime, scope.unconfirmed());
        for (Entry entry : entries) {
            int row = list.rows().add(entry.tile.rows, entry.slot);
            list.shards()[row] = entry.shard;
            list.epochs()[row] = entry.epoch;
            list.names()[row] = table.nameOf(list.rows(), row);
        }
        return list;
    }
}
