package harborwatch.api.monitoring;

import harborwatch.model.RowBlock;
import harborwatch.model.RowPicker;
import harborwatch.model.Status;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.CommitBatch;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.shard.CommitListener;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.function.BooleanSupplier;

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

    /** A listener for one replica. Only the worker's looks at each update, so the work is done once. */
    public CommitListener forReplica(BooleanSupplier isWorker) {
        return new Replica(isWorker);
    }

    private static Counter counter(PrometheusRegistry metrics, String name, String help) {
        return Counter.builder()
                .name("harborwatch_" + name + "_total")
                .help(help)
                .register(metrics);
    }

    private final class Replica implements CommitListener {
        private final BooleanSupplier isWorker;
        /** Twice the version, plus one if the track is live. */
        private final Long2LongOpenHashMap lastSeen = new Long2LongOpenHashMap(16, 0.5f);

        private final Long2LongOpenHashMap liveSince = new Long2LongOpenHashMap();
        private final CommitBatch unchecked = new CommitBatch(this::check, 0.25);
        private final RowPicker picker = new RowPicker();
        private long epoch;

        Replica(BooleanSupplier isWorker) {
            this.isWorker = isWorker;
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
        }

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
            for (int i = 0; i < block.size(); i++) {
                check(ids[i], versions[i], RowBlock.status(labels[i]), logTime);
            }
        }

        @Override
        public void onRestore(LogPosition position) {
            unchecked.flush();
            lastSeen.clear();
            liveSince.clear();
        }

        private void check(long id, long version, Status status, long logTime) {
            long before = lastSeen.put(id, 2 * version + (status == Status.LIVE ? 1 : 0));
            boolean wasLive = before % 2 == 1;
            if (before != 0 && version <= before / 2) {
                versionRegressions.inc();
            }
            if (status == Status.LIVE && !wasLive) {
                liveSince.put(id, logTime);
            }
            if (status == Status.MERGED && wasLive && logTime - liveSince.get(id) > LONGEST_DUPLICATE_MS) {
                slowMerges.inc();
            }
            if (status.isFinal()) {
                forget(id);
            }
        }

        private void forget(long id) {
            lastSeen.remove(id);
            liveSince.remove(id);
        }
    }
}
