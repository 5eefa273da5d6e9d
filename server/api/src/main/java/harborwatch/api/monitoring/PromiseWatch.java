package harborwatch.api.monitoring;

import harborwatch.model.RowBlock;
import harborwatch.model.RowPicker;
import harborwatch.model.Slots;
import harborwatch.model.Status;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.Turns;
import harborwatch.stream.shard.CommitListener;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Reads what the shards publish, apart from the code that wrote it, and counts signs of a broken promise. */
public final class PromiseWatch {
    private static final long LONGEST_DUPLICATE_MS = 10_000;

    private final Counter updates;
    private final Counter versionRegressions;
    private final Counter epochRegressions;
    private final Counter slowMerges;

    public PromiseWatch(PrometheusRegistry metrics) {
        updates = counter(metrics, "updates", "Updates published by this node's workers.");
        versionRegressions = counter(metrics, "version_regressions", "Updates that did not raise a track's version.");
        epochRegressions = counter(metrics, "epoch_regressions", "Commits by a worker that had been replaced.");
        slowMerges = counter(metrics, "slow_merges", "Tracks merged away after they had been live for over 10 s.");
    }

    /** A listener for one replica. Only the worker's looks at each update, and on {@code background}, which keeps the order. */
    public CommitListener forReplica(BooleanSupplier isWorker, Executor background) {
        return new Replica(isWorker, background);
    }

    private static Counter counter(PrometheusRegistry metrics, String name, String help) {
        return Counter.builder()
                .withoutExemplars()
                .name("harborwatch_" + name + "_total")
                .help(help)
                .register(metrics);
    }

    private final class Replica implements CommitListener {
        private final BooleanSupplier isWorker;
        private final Executor background;
        private final Turns turns = new Turns(0.25);
        private List<Commit> unchecked = new ArrayList<>();
        private @Nullable Tracks tracks;
        private long epoch;

        Replica(BooleanSupplier isWorker, Executor background) {
            this.isWorker = isWorker;
            this.background = background;
        }

        @Override
        public void onCommit(Commit commit) {
            if (commit.epoch() < epoch) {
                epochRegressions.inc();
            }
            epoch = commit.epoch();
            if (!isWorker.getAsBoolean()) {
                onRestore(commit.position());
                return;
            }
            updates.inc(commit.rows().size());
            unchecked.add(commit);
            if (turns.endsWith(commit)) {
                checkSoon();
            }
        }

        @Override
        public void onRestore(LogPosition position) {
            if (!unchecked.isEmpty()) {
                checkSoon();
            }
            tracks = null;
        }

        private void checkSoon() {
            Tracks known = tracks == null ? new Tracks() : tracks;
            List<Commit> commits = unchecked;
            background.execute(() -> known.check(commits));
            tracks = known;
            unchecked = new ArrayList<>();
        }
    }

    /** What one worker has published. */
    private final class Tracks {
        private final Slots slots = new Slots();
        private final int[] found = new int[RowBlock.ROWS];

        /** By slot: twice the version, plus one if the track is live. */
        private long[] lastSeen = {};

        private long[] liveSince = {};
        private final RowPicker picker = new RowPicker();

        private void check(List<Commit> commits) {
            for (Commit commit : commits) {
                picker.skim(commit.rows(), block -> check(block, commit.logTime()));
                for (long id : commit.released()) {
                    forget(id);
                }
            }
        }

        private void check(RowBlock block, long logTime) {
            long[] ids = block.ids();
            long[] versions = block.versions();
            long[] labels = block.labels();
            slots.of(ids, block.size(), found);
            long ended = 0;
            for (int i = 0; i < block.size(); i++) {
                Status status = RowBlock.status(labels[i]);
                check(found[i] == Slots.ABSENT ? add(ids[i]) : found[i], versions[i], status, logTime);
                ended |= (status.isFinal() ? 1L : 0) << i;
            }
            for (; ended != 0; ended &= ended - 1) {
                forget(ids[Long.numberOfTrailingZeros(ended)]);
            }
        }

        private void check(int slot, long version, Status status, long logTime) {
            long before = lastSeen[slot];
            lastSeen[slot] = 2 * version + (status == Status.LIVE ? 1 : 0);
            boolean wasLive = (before & 1) == 1;
            if (before != 0 && version <= before >> 1) {
                versionRegressions.inc();
            }
            if (status == Status.LIVE && !wasLive) {
                liveSince[slot] = logTime;
            }
            if (status == Status.MERGED && wasLive && logTime - liveSince[slot] > LONGEST_DUPLICATE_MS) {
                slowMerges.inc();
            }
        }

        private int add(long id) {
            int slot = slots.add(id);
            lastSeen = LongArrays.grow(lastSeen, slots.size());
            liveSince = LongArrays.grow(liveSince, slots.size());
            return slot;
        }

        private void forget(long id) {
            int slot = slots.remove(id);
            if (slot != Slots.ABSENT) {
                lastSeen[slot] = lastSeen[slots.size()];
                liveSince[slot] = liveSince[slots.size()];
                lastSeen[slots.size()] = 0;
            }
        }
    }
}
