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

    /** With no more, a node's views most likely mirror them all anyway. */
    private static final int MOST_SHARDS_READ_WHOLE = 64;

    /** A track, and those that take its reports. */
    private static final int MOST_TRACKS_IN_A_FATE = 8;

    private static final int MOST_ENQUIRIES = 3;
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

    private record Enquiry(Whereabouts whereabouts, CompletableFuture<?> result, Runnable then) {}

    private final Locator locator;
    private final List<Enquiry> enquiries = new ArrayList<>();
    private final TileTable table;
    private final Mirror mirror;
    private final List<Read<?>> waiting = new ArrayList<>();
    /** Of this turn, in which the table does not change. */
    private final Map<CopyKey, TrackList> copies = new HashMap<>();

    private long nextTurnNanos;

    Reads(TileTable table, Mirror mirror) {
        this.table = table;
        this.mirror = mirror;
        locator = new Locator(mirror.feeds().loop().context());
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

    /** Some of the tracks on the screens, which include the best matches. May be partial. */
    public CompletableFuture<TrackList> matching(String text, int limit) {
        return isSmall()
                ? tracks(Bbox.WORLD, true, true)
                : read(
                        new Locator.Sought(text, 0, limit),
                        this::hasWaitedForTheRest,
                        scope -> copy(find(Bbox.WORLD, true, scope), scope));
    }

    public CompletableFuture<Fate> fate(long id) {
        // A track that is found needs no other shard.
        Predicate<Scope> isEnough = scope -> {
            Entry own = table.find(id);
            return (own != null && own.tile.rows.isOnScreen(own.slot) && !scope.withholds(own))
                    || hasWaitedForTheRest(scope);
        };
        return read(new Locator.Sought("", id, MOST_TRACKS_IN_A_FATE), isEnough, scope -> {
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
        return !waiting.isEmpty() || !enquiries.isEmpty();
    }

    void poll(long nowMs) {
        enquiries.removeIf(enquiry -> enquiry.result.isDone());
        List<Enquiry> over = enquiries.stream()
                .filter(enquiry -> enquiry.whereabouts.poll(nowMs))
                .toList();
        enquiries.removeAll(over);
        over.forEach(enquiry -> enquiry.then.run());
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

    private boolean isSmall() {
        return mirror.feeds().loop().context().directory().shardCount() <= MOST_SHARDS_READ_WHOLE;
    }

    private <T> CompletableFuture<T> read(Locator.Sought sought, Predicate<Scope> isEnough, Function<Scope, T> answer) {
        if (isSmall()) {
            return read(Bbox.WORLD, isEnough, answer);
        }
        var result = new CompletableFuture<T>();
        mirror.feeds()
                .loop()
                .post(() -> enquire(
                        sought,
                        MOST_ENQUIRIES,
                        new Read<>(new Scope(mirror, Bbox.WORLD), Bbox.WORLD, isEnough, answer, result)));
        return result;
    }

    /** Answers a read of the world from the shards that have what it seeks. A track can leave one before it is loaded, and is then sought again. */
    private <T> void enquire(Locator.Sought sought, int attempts, Read<T> read) {
        var whereabouts = new Whereabouts(mirror.feeds().loop(), locator, sought);
        enquiries.add(new Enquiry(whereabouts, read.result, () -> {
            Set<Long> tracks = whereabouts.tracks();
            Function<Scope, Boolean> settle = scope -> {
                boolean hasAll = !scope.isConfirmed() || tracks.stream().allMatch(this::isAccountedFor);
                if (!hasAll && attempts > 1) {
                    enquire(sought, attempts - 1, read);
                    return false;
                }
                return hasAll
                        ? read.result.complete(read.answer.apply(scope))
                        : read.result.completeExceptionally(PictureException.busy());
            };
            var attempt = new CompletableFuture<Boolean>();
            var _ = attempt.exceptionally(read.result::completeExceptionally);
            waiting.add(new Read<>(new Scope(mirror, whereabouts), Bbox.WORLD, read.isEnough, settle, attempt));
        }));
    }

    private boolean isAccountedFor(long track) {
        Tombstones.Tombstone end = table.tombstone(track);
        return table.find(track) != null || (end != null && end.status().isFinal());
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
