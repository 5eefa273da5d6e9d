package harborwatch.clustersim;

import static harborwatch.clustersim.CountingKeeper.countOf;
import static harborwatch.clustersim.Promise.require;

import harborwatch.model.TableChanges;
import harborwatch.model.TableRow;
import harborwatch.model.TrackRows;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.shard.ShardSnapshot;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Follows each of the {@link CountingKeeper}'s rows through the commits, as a reader of them would. */
final class TableRecord {
    private record Sent(TableRow row, int shard, long sequence) {}

    /** Rows that have changed shard on a track, with a cell, and by themselves. */
    int rodeWithTracks;

    int rodeWithCells;
    int posted;

    private final Map<Integer, SortedMap<TableRow.Key, TableRow>> byShard = new HashMap<>();
    private final Map<TableRow.Key, Sent> inTransit = new HashMap<>();
    private final Set<TableRow.Key> everMade = new HashSet<>();

    /** What lost records did to a row may then happen again, or have happened elsewhere. */
    private boolean hasLostRecords;

    void onCommit(Commit commit) {
        SortedMap<TableRow.Key, TableRow> table = tableOf(commit.shard());
        TableChanges changes = commit.tables();
        for (TableRow row : changes.puts()) {
            if (isCounting(row.key())) {
                checkPut(commit, row, table.get(row.key()));
            }
            table.put(row.key(), row);
        }
        for (TableRow.Key key : changes.deleted()) {
            TableRow row = table.remove(key);
            require(
                    !isCounting(key) || (row != null && countOf(row) == CountingKeeper.LAST_COUNT),
                    Promise.ROWS_KEPT,
                    "%s was deleted",
                    key);
        }
        Map<TableRow.Key, TableRow> shipped = changes.released().isEmpty() ? Map.of() : shippedBy(commit);
        for (TableRow.Key key : changes.released()) {
            TableRow row = table.remove(key);
            boolean leftInLostRecords = row != null
                    && hasLostRecords
                    && Arrays.stream(commit.released()).anyMatch(track -> track == row.track());
            require(
                    row != null && (row.equals(shipped.get(key)) || leftInLostRecords),
                    Promise.ROWS_KEPT,
                    "%s left in no transfer",
                    key);
            if (isCounting(key)) {
                inTransit.put(
                        key,
                        new Sent(
                                Objects.requireNonNull(row),
                                commit.shard(),
                                commit.position().sequence()));
            }
        }
    }

    void rewind(int shard, List<Commit> kept) {
        hasLostRecords = true;
        tableOf(shard).clear();
        kept.forEach(commit -> commit.tables().applyTo(tableOf(shard)));
    }

    /** A replica holds what a reader of its commits would, and every row is with its anchor. */
    void check(ShardSnapshot snapshot, List<Commit> log) {
        var expected = new TreeMap<TableRow.Key, TableRow>();
        log.stream()
                .filter(commit ->
                        commit.position().sequence() <= snapshot.position().sequence())
                .forEach(commit -> commit.tables().applyTo(expected));
        require(
                snapshot.tables().equals(List.copyOf(expected.values())),
                Promise.ROWS_KEPT,
                "a replica of shard %d has other rows than its log",
                snapshot.shard());
        TrackRows tracks = snapshot.tracks();
        Set<Long> ids = IntStream.range(0, tracks.size()).mapToObj(tracks::id).collect(Collectors.toSet());
        for (TableRow row : snapshot.tables()) {
            boolean isHome = row.isOnTrack()
                    ? ids.contains(row.track())
                    : snapshot.shard() == (row.isInCell() ? snapshot.ownership().ownerOf(row.leaf()) : row.shard());
            require(isHome, Promise.ROWS_KEPT, "shard %d has %s without its anchor", snapshot.shard(), row);
        }
    }

    /** Rows are posted all the time, so some may be on their way. */
    void checkArrivals(List<List<Commit>> logs) {
        for (Sent sent : hasLostRecords ? List.<Sent>of() : inTransit.values()) {
            List<Commit> log = logs.get(sent.shard());
            long sentAtMs = log.stream()
                    .filter(commit -> commit.position().sequence() == sent.sequence())
                    .findAny()
                    .orElseThrow()
                    .logTime();
            require(log.getLast().logTime() - sentAtMs < 3_000, Promise.ROWS_KEPT, "%s never arrived", sent);
        }
    }

    private void checkPut(Commit commit, TableRow row, @Nullable TableRow before) {
        Sent sent = before == null ? inTransit.remove(row.key()) : null;
        TableRow last = sent == null ? before : sent.row();
        boolean isNew = everMade.add(row.key());
        if (hasLostRecords && before == null) {
            return;
        }
        require(
                last == null ? isNew && countOf(row) == 0 : Set.of(0, 1).contains(countOf(row) - countOf(last)),
                Promise.ROWS_KEPT,
                "shard %d has %s after %s",
                commit.shard(),
                row,
                String.valueOf(last));
        require(
                sent == null || commit.dependencies().get(sent.shard()) >= sent.sequence(),
                Promise.VERSIONS_RISE,
                "shard %d has %s without depending on its release",
                commit.shard(),
                row);
    }

    private Map<TableRow.Key, TableRow> shippedBy(Commit commit) {
        var shipped = new HashMap<TableRow.Key, TableRow>();
        commit.ledger().transfers().forEach(transfer -> {
            Cargo cargo = Cargo.decode(transfer.cargo());
            for (TableRow row : cargo.rows()) {
                shipped.put(row.key(), row);
                rodeWithCells += cargo instanceof Cargo.Cell ? 1 : 0;
                rodeWithTracks += row.isOnTrack() ? 1 : 0;
                posted += cargo instanceof Cargo.Tracks && !row.isOnTrack() ? 1 : 0;
            }
        });
        return shipped;
    }

    private SortedMap<TableRow.Key, TableRow> tableOf(int shard) {
        return byShard.computeIfAbsent(shard, _ -> new TreeMap<>());
    }

    private static boolean isCounting(TableRow.Key key) {
        return key.table() == CountingKeeper.TABLE;
    }
}
