package harborwatch.stream.worker;

import static harborwatch.model.ObservationFormat.NO_DEADLINE;

import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.model.CellMap;
import harborwatch.model.Cells;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.cluster.Directory.Leader;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.log.ReplicatedLog;
import harborwatch.stream.message.Message;
import harborwatch.stream.message.Message.Answered;
import harborwatch.stream.message.Message.Submit;
import harborwatch.stream.shard.ShardConfig;
import harborwatch.stream.shard.ShardContext;
import harborwatch.stream.shard.TableKeeper;
import harborwatch.tracking.Territory;
import harborwatch.tracking.Tracking;
import harborwatch.tracking.pipeline.Tracker;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** The only shard of a cluster, with a clock and a log that the test works by hand. */
public final class ShardRig implements ReplicatedLog {
    static final CellMap CELLS = new CellMap(9, 1);

    public final Deque<ByteBuffer> appended = new ArrayDeque<>();
    final List<Message> sent = new ArrayList<>();
    final List<Commit> commits = new ArrayList<>();
    final List<Long> resigned = new ArrayList<>();
    final Map<String, byte[]> evidence = new HashMap<>();
    public final ShardReplica replica;
    public long nowMs = 1_800_000_000_000L;
    long clockErrorMs;
    public boolean hasRoom = true;
    long deadline = NO_DEADLINE;
    long publishingLagMs;
    long deliveryLagMs;
    long readersLagMs;
    double usedShare;
    boolean areLinksFull;

    private long nextIndex;

    public ShardRig() {
        this(Tracker::new);
    }

    ShardRig(BiFunction<Territory, LongSupplier, Tracking> trackers) {
        this(trackers, TableKeeper.NONE);
    }

    ShardRig(BiFunction<Territory, LongSupplier, Tracking> trackers, TableKeeper keeper) {
        var context = new ShardContext(
                () -> nowMs * 1_000_000,
                () -> nowMs + clockErrorMs,
                (_, message) -> sent.add(message),
                new OwnDirectory(),
                trackers,
                evidence::put,
                () -> publishingLagMs,
                () -> deliveryLagMs,
                Runnable::run,
                () -> keeper,
                () -> Edition.BLANK,
                _ -> true);
        replica = new ShardReplica(new ShardConfig(0, CELLS, 25), this, context, commits::add);
    }

    private final class OwnDirectory implements Directory {
        @Override
        public CellMap cells() {
            return CELLS;
        }

        @Override
        public int shardCount() {
            return 1;
        }

        @Override
        public List<Integer> replicas(int shard) {
            return List.of(1);
        }

        @Override
        public Leader leader(int shard) {
            return new Leader(1, 1);
        }

        @Override
        public double usedShare() {
            return usedShare;
        }

        @Override
        public long readersLagMs() {
            return readersLagMs;
        }
    }

    /** Reports from one sensor, numbered on from {@code firstSeq}, each at a place of its own. */
    Observations reports(String sensor, long firstSeq, int count, long ageMs) {
        var batch = new Observations();
        for (long seq = firstSeq; seq < firstSeq + count; seq++) {
            batch.add(
                    sensor,
                    seq,
                    nowMs - ageMs,
                    390_000_000 + (int) (seq % 500) * 50_000,
                    (int) (seq / 500 % 500) * 50_000);
        }
        return batch;
    }

    void submit(long requestId, Observations batch) {
        submitFrom(Submit.UNKNOWN_SENDER, requestId, batch);
    }

    void submitFrom(int sender, long requestId, Observations batch) {
        long[] leaves = IntStream.range(0, batch.size())
                .mapToLong(row -> Cells.leafAt(batch.latE7[row], batch.lonE7[row]))
                .toArray();
        replica.receive(new Submit(
                0,
                1,
                requestId,
                Long.MAX_VALUE,
                sender,
                false,
                deadline,
                0,
                0,
                nowMs,
                batch,
                leaves,
                new ObservationIds()));
    }

    void ask(long requestId, ObservationIds sought) {
        replica.receive(question(requestId, sought));
    }

    Submit question(long requestId, ObservationIds sought) {
        return new Submit(
                0,
                1,
                requestId,
                Long.MAX_VALUE,
                Submit.UNKNOWN_SENDER,
                false,
                NO_DEADLINE,
                0,
                0,
                nowMs,
                new Observations(),
                new long[0],
                sought);
    }

    public void tick() {
        nowMs += 25;
        replica.poll();
    }

    public void commitAppended(long term) {
        while (!appended.isEmpty()) {
            replica.onCommitted(nextIndex++, term, appended.remove());
        }
    }

    /** Ticks and commits until the request is answered, and gives a verdict for each of its rows. */
    List<Verdict> verdicts(long term, long requestId, int rows) {
        for (int ticks = 0; ticks < 100; ticks++) {
            for (Message message : sent) {
                if (message instanceof Answered answer && answer.requestId() == requestId) {
                    var verdicts = new ArrayList<>(Collections.nCopies(rows, Verdict.SAVED));
                    for (int i = 0; i < answer.rows().length; i++) {
                        verdicts.set(answer.rows()[i], Verdict.of(answer.answers()[i]));
                    }
                    return verdicts;
                }
            }
            tick();
            commitAppended(term);
        }
        throw new AssertionError("request " + requestId + " got no answer");
    }

    int appliedObservations() {
        return commits.stream().mapToInt(commit -> commit.lineage().size()).sum();
    }

    @Override
    public boolean hasRoom() {
        return hasRoom;
    }

    @Override
    public void append(long term, ByteBuffer entry) {
        appended.add(entry);
    }

    @Override
    public boolean areLinksFull() {
        return areLinksFull;
    }

    @Override
    public void resign(long term) {
        resigned.add(term);
    }
}
