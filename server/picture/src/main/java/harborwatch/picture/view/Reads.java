package harborwatch.picture.view;

import harborwatch.model.Bbox;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Name;
import harborwatch.model.SearchText;
import harborwatch.model.SearchText.Match;
import harborwatch.model.TrackRows;
import harborwatch.picture.port.PictureException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One-off reads of the table. Each waits until its {@link Scope} is confirmed, so none is older than anything seen. */
public final class Reads {
    private record Read<T>(Scope scope, boolean mayBePartial, Function<Scope, T> answer, CompletableFuture<T> result) {
        /** Returns true once it is answered. */
        boolean poll(long nowMs) {
            scope.poll(nowMs);
            try {
                if (scope.isConfirmed() || (mayBePartial && scope.isPartlyConfirmedForGood(nowMs))) {
                    result.complete(answer.apply(scope));
                } else if (scope.isOverdue(nowMs)) {
                    throw PictureException.unconfirmed(scope.unconfirmed());
                }
            } catch (PictureException e) {
                result.completeExceptionally(e);
            }
            return result.isDone();
        }
    }

    private final TileTable table;
    private final Mirror mirror;
    private final List<Read<?>> waiting = new ArrayList<>();

    Reads(TileTable table, Mirror mirror) {
        this.table = table;
        this.mirror = mirror;
    }

    public CompletableFuture<TrackList> tracks(Bbox box, boolean unconfirmed, boolean mayBePartial) {
        return read(box, mayBePartial, scope -> copy(find(box, unconfirmed, scope), scope));
    }

    public CompletableFuture<TrackList> search(String text, int limit) {
        return read(
                Bbox.WORLD,
                true,
                scope -> copy(best(new SearchText(text), find(Bbox.WORLD, true, scope), limit), scope));
    }

    public CompletableFuture<Fate> fate(long id) {
        return read(Bbox.WORLD, true, scope -> {
            Entry own = table.find(id);
            Tombstones.Tombstone end = table.tombstone(id);
            List<Entry> suppressed = own != null || id == 0
                    ? List.of()
                    : table.entries().stream()
                            .filter(entry -> entry.tile.rows.suppressedFor(entry.slot) == id && !scope.withholds(entry))
                            .toList();
            return new Fate(
                    copy(own == null || scope.withholds(own) ? List.of() : List.of(own), scope),
                    end == null || !end.status().isFinal() ? null : end.status(),
                    end == null ? 0 : end.survivor(),
                    copy(suppressed, scope));
        });
    }

    public CompletableFuture<TrackList> emergencies() {
        return read(Bbox.WORLD, true, scope -> {
            List<Entry> found = find(Bbox.WORLD, true, scope);
            found.removeIf(entry -> Condition.emergency(entry.tile.rows.condition(entry.slot)) == Emergency.NONE);
            return copy(found, scope);
        });
    }

    boolean isWaiting() {
        return !waiting.isEmpty();
    }

    void poll(long nowMs) {
        waiting.removeIf(read -> read.poll(nowMs));
    }

    private <T> CompletableFuture<T> read(Bbox box, boolean mayBePartial, Function<Scope, T> answer) {
        var result = new CompletableFuture<T>();
        mirror.feeds().loop().post(() -> waiting.add(new Read<>(new Scope(mirror, box), mayBePartial, answer, result)));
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

    private List<Entry> best(SearchText text, List<Entry> candidates, int limit) {
        record Hit(Match match, Entry entry) {}
        return candidates.stream()
                .map(entry -> new Hit(
                        text.match(entry.tile.rows, entry.slot, table.nameOf(entry.tile.rows, entry.slot)), entry))
                .filter(hit -> hit.match() != Match.NONE)
                .sorted(Comparator.comparing(Hit::match).thenComparingLong(hit -> hit.entry().id))
                .limit(limit)
                .map(Hit::entry)
                .toList();
    }

    private TrackList copy(List<Entry> entries, Scope scope) {
        int size = entries.size();
        var list = new TrackList(
                new TrackRows(size),
                new int[size],
                new long[size],
                new Name[size],
                scope.logTime(),
                scope.unconfirmed());
        for (Entry entry : entries) {
            int row = list.rows().add(entry.tile.rows, entry.slot);
            list.shards()[row] = entry.shard;
            list.epochs()[row] = entry.epoch;
            list.names()[row] = table.nameOf(list.rows(), row);
        }
        return list;
    }
}
