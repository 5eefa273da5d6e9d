package harborwatch.picture.alerts;

import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.Levels;
import harborwatch.model.Lineage;
import harborwatch.model.Revisions;
import harborwatch.model.TableChanges;
import harborwatch.model.TableRow;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCodec;
import harborwatch.model.alert.AlertRows;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.Ledger;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.Relays;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.log.LogReader.Entry;
import harborwatch.stream.shard.ShardSnapshot;
import harborwatch.stream.shard.ShardSnapshot.InTransit;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** One shard's log, whose records hold nothing but alerts. */
final class AlertLog {
    final int shard;
    final List<Entry> entries = new ArrayList<>();
    final List<Commit> commits = new ArrayList<>();
    final List<ShardSnapshot> snapshots = new ArrayList<>();
    final Map<Long, Alert> held = new TreeMap<>();
    /** Released, and not yet known to have arrived. */
    final Map<Long, Alert> leaving = new TreeMap<>();

    boolean isDown;

    AlertLog(int shard) {
        this.shard = shard;
    }

    long nextSequence() {
        return commits.size() + 1L;
    }

    /** With {@code afterStray}, a deposed worker's record lands first. */
    void commit(long nowMs, List<Alert> puts, List<Long> released, boolean afterStray) {
        List<TableRow.Key> reanchored = puts.stream()
                .filter(alert -> alert.equals(held.get(alert.id())))
                .map(alert -> AlertRows.keyOf(alert.id()))
                .toList();
        puts.forEach(alert -> held.put(alert.id(), alert));
        released.forEach(id -> leaving.put(id, Objects.requireNonNull(held.remove(id))));
        var none = ShardCounters.ZERO;
        ByteBuffer entry = new Commit.Draft(
                        1,
                        nextSequence() - 1,
                        nextSequence(),
                        nowMs,
                        none,
                        new TrackRows(),
                        new long[0],
                        new Lineage(),
                        ByteBuffer.allocate(0),
                        new Revisions(),
                        ByteBuffer.allocate(0),
                        new Ledger(
                                0,
                                new IdSet(),
                                List.of(),
                                none,
                                none,
                                null,
                                new byte[0],
                                null,
                                Relays.NONE,
                                false,
                                Levels.FIRST,
                                List.of(),
                                0,
                                false),
                        new TableChanges(
                                rowsOf(puts),
                                List.of(),
                                released.stream().map(AlertRows::keyOf).toList(),
                                reanchored))
                .toEntry(new ByteWriter());
        if (afterStray) {
            entries.add(new Entry(entries.size(), 2, entry));
        }
        LogPosition before =
                commits.isEmpty() ? LogPosition.START : commits.getLast().position();
        Commit commit = Objects.requireNonNull(Commit.accept(shard, before, entries.size(), 1, entry));
        entries.add(new Entry(entries.size(), 1, entry));
        commits.add(commit);
        var inTransit = List.of(new InTransit(0, 1, new TrackRows(), rowsOf(leaving.values())));
        snapshots.add(new ShardSnapshot(
                shard,
                commit.position(),
                1,
                nowMs,
                none,
                new TrackRows(),
                inTransit,
                none,
                new CellMap(9, 1),
                rowsOf(held.values())));
    }

    private static List<TableRow> rowsOf(Collection<Alert> alerts) {
        return alerts.stream()
                .map(alert -> TableRow.onTrack(AlertRows.keyOf(alert.id()), 1, AlertCodec.encode(alert)))
                .toList();
    }
}
