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
import java.util.stream.Stream;

/**
 * One-off reads of the table. Each waits until its {@link Scope} is confirmed, so none is older than anything seen. They
 * share the thread with the views, so they get a bounded part of its time, and like reads get one copy.
 */
public final class Reads {
    /** After this much work, the frames have their turn. */
    private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int TIME_OVER_READING = 3;

    /** A track, and those that take its reports. */
    private static final int MOST_TRACKS_IN_A_FATE = 8;

    private static final int MOST_ENQUIRIES = 3;
    /** Each has every worker look at all its tracks. The rest wait here, where those that a later key has replaced are dropped. */
    private static final int SEARCHES_AT_ONCE = 2;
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

    private record Search<T>(Locator.Sought sought, Function<Scope, T> answer, CompletableFuture<T> result) {}

    private record Enquiry(Whereabouts whereabouts, CompletableFuture<?> result, Runnable then) {}

    private final Locator locator;
    private final List<Enquiry> enquiries = new ArrayList<>();
    private final TileTable table;
    private final Mirror mirror;
    private final List<Read<?>> waiting = new ArrayList<>();
    /** Of this turn, in which the table does not change. */
    private final Map<CopyKey, TrackList> copies = new HashMap<>();

    private long nextTurnNanos;

    Reads(TileTable table, Mirror mirror, Locator locator) {
        this.table = table;
        this.mirror = mirror;
        this.locator = locator;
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
        var result = new CompletableFuture<TrackList>();
        var search = new Search<>(
                new Locator.Sought(text, 0, limit),
                scope -> copy(
                        entriesOf(scope).stream()
                                .filter(entry -> entry.tile.rows.isOnScreen(entry.slot))
                                .toList(),
                        scope),
                result);
        mirror.feeds().loop().post(() -> enquire(search, MOST_ENQUIRIES));
        return result;
    }

    public CompletableFuture<Fate> fate(long id) {
        var result = new CompletableFuture<Fate>();
        var search = new Search<>(new Locator.Sought("", id, MOST_TRACKS_IN_A_FATE), scope -> fate(id, scope), result);
        mirror.feeds().loop().post(() -> {
            // An officer mostly asks about a track on the screen. If that is still there, no other shard need be asked.
            Set<Long> own = Set.of(id);
            Set<Integer> holders = mirror.shardsOf(own);
            if (holders.isEmpty()) {
                // A scope of no shards waits for no barrier, and would give whatever the next commits bring.
                enquire(search, MOST_ENQUIRIES);
                return;
            }
            Predicate<Scope> isFound =
                    scope -> !scope.isConfirmed() || !entriesOf(scope).isEmpty();
            follow(search, new Scope(mirror, own, holders, List.of()), isFound, MOST_ENQUIRIES);
        });
        return result;
    }

    private Fate fate(long id, Scope scope) {
        List<Entry> found = entriesOf(scope);
        List<Entry> own = found.stream().filter(entry -> entry.id == id).toList();
        List<Entry> suppressed = found.stream()
                .filter(entry -> own.isEmpty() && id != 0 && entry.tile.rows.suppressedFor(entry.slot) == id)
                .toList();
        Tombstones.Tombstone end = table.tombstone(id);
        return new Fate(
                copyOfOne(own, scope),
                end == null || !end.status().isFinal() ? null : end.status(),
                end == null ? 0 : end.survivor(),
                copyOfOne(suppressed, scope));
    }

    boolean isWaiting() {
        return !waiting.isEmpty() || !enquiries.isEmpty();
    }

    void poll(long nowMs) {
        enquiries.removeIf(enquiry -> enquiry.result.isDone());
        List<Enquiry> over = Stream.concat(
                        enquiries.stream().filter(enquiry -> !enquiry.whereabouts.needsATurn(nowMs)),
                        enquiries.stream()
                                .filter(enquiry -> enquiry.whereabouts.needsATurn(nowMs))
                                .limit(SEARCHES_AT_ONCE))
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

    /** Asks the owners which of them have what is sought, and then follows only those tracks. */
    private <T> void enquire(Search<T> search, int attempts) {
        if (attempts == 0) {
            search.result.completeExceptionally(PictureException.busy());
            return;
        }
        var found = new Whereabouts(mirror.feeds().loop(), locator, search.sought);
        enquiries.add(new Enquiry(found, search.result, () -> {
            if (found.silent().size()
                    == mirror.feeds().loop().context().directory().shardCount()) {
                search.result.completeExceptionally(PictureException.unconfirmed(found.silent()));
                return;
            }
            Set<Long> tracks = found.tracks();
            Predicate<Scope> hasAll =
                    scope -> !scope.isConfirmed() || tracks.stream().allMatch(this::isAccountedFor);
            follow(search, new Scope(mirror, tracks, found.holders(), found.silent()), hasAll, attempts - 1);
        }));
    }

    /** A track can leave its shard before that is loaded, and is then sought again. */
    private <T> void follow(Search<T> search, Scope scope, Predicate<Scope> hasAll, int enquiriesLeft) {
        Function<Scope, Boolean> settle = _ -> {
            if (hasAll.test(scope)) {
                return search.result.complete(search.answer.apply(scope));
            }
            enquire(search, enquiriesLeft);
            return false;
        };
        var attempt = new CompletableFuture<Boolean>();
        var _ = attempt.exceptionally(search.result::completeExceptionally);
        waiting.add(new Read<>(scope, Bbox.WORLD, this::hasWaitedForTheRest, settle, attempt));
    }

    private List<Entry> entriesOf(Scope scope) {
        return scope.tracks().stream()
                .sorted()
                .map(table::find)
                .filter(entry -> entry != null && !scope.withholds(entry))
                .toList();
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
