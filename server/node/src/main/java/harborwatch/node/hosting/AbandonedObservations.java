package harborwatch.node.hosting;

import harborwatch.history.CheckpointedObservations;
import harborwatch.history.observations.SegmentSalvage;
import harborwatch.model.TrackedObservations;
import harborwatch.storage.disk.Checkpoint;
import harborwatch.storage.disk.KeptFiles;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.log.LogReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the observations in a shard's {@code abandoned/} or {@code damaged/} folder, with no cluster. */
public final class AbandonedObservations implements KeptFiles.LogVisitor {
    private final SegmentSalvage salvage;
    private final Queue<Checkpoint> checkpoints;
    private @Nullable LogPosition position;

    private AbandonedObservations(SegmentSalvage salvage, List<Checkpoint> checkpoints) {
        this.salvage = salvage;
        this.checkpoints = new ArrayDeque<>(checkpoints);
    }

    /** Returns what could not be read. */
    public static List<String> read(Path folder, Consumer<TrackedObservations> found) throws IOException {
        List<String> problems = new ArrayList<>();
        var files = new KeptFiles(folder, problems::add);
        if (files.isEmpty()) {
            throw new IOException(folder + " holds no checkpoint, store or log file");
        }
        var salvage = new SegmentSalvage(found);
        files.readSeries(salvage::onStored);
        var reader = new AbandonedObservations(salvage, files.checkpoints());
        files.readLog(reader);
        reader.takeCheckpointsBefore(Long.MAX_VALUE);
        salvage.endSegment();
        if (salvage.unreadCommits() > 0) {
            problems.add(salvage.unreadCommits() + " records of the log cannot be read without those before them");
        }
        return problems;
    }

    @Override
    public void onStart(long index) {
        takeCheckpointsBefore(index - 1);
        position = null;
        salvage.onGap();
    }

    @Override
    public void onEntry(LogReader.Entry entry) {
        takeCheckpointsBefore(entry.index());
        LogPosition previous = position == null ? new LogPosition(-1, Commit.previousOf(entry.bytes())) : position;
        Commit commit = Commit.accept(0, previous, entry.index(), entry.term(), entry.bytes());
        if (commit != null) {
            position = commit.position();
            salvage.onCommit(commit);
        }
    }

    private void takeCheckpointsBefore(long index) {
        while (!checkpoints.isEmpty() && checkpoints.element().index() < index) {
            salvage.onCheckpoint(
                    CheckpointedObservations.in(checkpoints.remove().state()));
        }
    }
}
