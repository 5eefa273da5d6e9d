package harborwatch.clustersim;

import static harborwatch.clustersim.Promise.require;

import harborwatch.clustersim.CommitRecord.ObservationId;
import harborwatch.model.TrackRows;
import harborwatch.model.UpdateFrame;
import harborwatch.picture.updates.Cursor;
import harborwatch.picture.updates.UpdateQuery;
import harborwatch.stream.commit.LogPosition;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Follows the update stream from its very start, resuming on one node after another. */
final class StreamClient {
    final Set<ObservationId> applied = new HashSet<>();
    final Set<ObservationId> mayBeListedAgain = new HashSet<>();

    /** The newest version of each track that this client has seen. */
    final Map<Long, Long> versions = new HashMap<>();

    private final SimulatedCluster cluster;
    private final SortedSet<Integer> shards;
    private final Map<Integer, Long> epochs = new HashMap<>();
    private @Nullable Runnable onGone;
    private @Nullable Cursor cursor = new Cursor(true, new TreeMap<>());
    private @Nullable Connection connection;

    /** With no shards named, it follows all. */
    StreamClient(SimulatedCluster cluster, Set<Integer> shards) {
        this.cluster = cluster;
        this.shards = new TreeSet<>(shards);
        cluster.scheduler.every(100, this::stayConnected);
    }

    /** Its cursor lies in a part of a log that is lost. When it is told so, it subscribes anew. */
    void expectToLoseItsPlace() {
        if (connection != null) {
            connection.allowGone(this::startAgain);
        }
        onGone = this::startAgain;
    }

    long sequenceIn(int shard) {
        return Objects.requireNonNull(cursor)
                .positions()
                .getOrDefault(shard, LogPosition.START)
                .sequence();
    }

    private void startAgain() {
        cursor = null;
        epochs.clear();
    }

    private void stayConnected() {
        if (connection != null && !connection.isClosed()) {
            connection.misbehave();
            return;
        }
        cluster.anyHost().run(process -> {
            if (connection == null || connection.isClosed()) {
                connection = new Connection(cluster, this::read);
                connection.allowGone(onGone);
                process.picture.subscribe(new UpdateQuery(true, true, shards, cursor), connection);
            }
        });
    }

    private void read(byte[] frame) {
        switch (UpdateFrame.decode(ByteBuffer.wrap(frame, Integer.BYTES, frame.length - Integer.BYTES))) {
            case UpdateFrame.Cursor line -> cursor = Cursor.parse(line.text());
            case UpdateFrame.Updates updates -> check(updates);
        }
    }

    private void check(UpdateFrame.Updates updates) {
        long newestEpoch = epochs.merge(updates.shard(), updates.epoch(), Math::max);
        require(updates.epoch() == newestEpoch, Promise.FENCED, "the epoch of shard %d went down", updates.shard());
        TrackRows rows = updates.tracks();
        for (int row = 0; row < rows.size(); row++) {
            Long before = versions.put(rows.id(row), rows.version(row));
            require(
                    before == null || before < rows.version(row),
                    Promise.VERSIONS_RISE,
                    "a stream showed track %x going back",
                    rows.id(row));
        }
        for (int entry = 0; entry < updates.lineage().size(); entry++) {
            var id = new ObservationId(
                    updates.lineage().sensor(entry), updates.lineage().seq(entry));
            require(
                    applied.add(id) || mayBeListedAgain.remove(id),
                    Promise.EXACTLY_ONCE,
                    "a stream listed %s twice",
                    id);
        }
    }
}
