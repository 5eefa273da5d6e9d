package harborwatch.feeds.recording;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import harborwatch.feeds.decode.Recent;
import harborwatch.model.Identity;
import harborwatch.model.Name;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A recording's observations in order of time, each id once. Exports are often sorted by ship or not at all, so the
 * whole file is sorted, through a scratch file.
 */
public final class Timeline implements AutoCloseable {
    private static final int RUN_ROWS = 1 << 18;
    private static final int MAX_NAMES = 200_000;

    private final FileChannel scratch;
    private final PriorityQueue<SortedRun> runs = new PriorityQueue<>(SortedRun::compare);
    private final Map<Long, Name> names = new Recent<>(MAX_NAMES);
    private long size;
    private long taken;
    private long repeats;

    // Ids by sensor, for this repeat window and the one before.
    private Map<String, LongSet> ids = new HashMap<>();
    private Map<String, LongSet> earlierIds = Map.of();
    private long window = -1;

    private Timeline() throws IOException {
        scratch = FileChannel.open(Files.createTempFile("harbor-watch-", ".sort"), READ, WRITE, DELETE_ON_CLOSE);
    }

    /** Reads the whole recording, as {@link Recording#decode} does. */
    public static Timeline of(Recording recording, Consumer<String> notes) throws IOException {
        var timeline = new Timeline();
        var unsorted = new Observations();
        try {
            recording.decode(batch -> timeline.collect(batch, unsorted), timeline::learn, notes);
            timeline.spill(unsorted);
        } catch (IOException | RuntimeException e) {
            timeline.close();
            throw e;
        }
        return timeline;
    }

    public boolean hasNext() {
        return !runs.isEmpty();
    }

    public long nextTimeMs() {
        return runs.element().timeMs();
    }

    /** Takes the next observation, and adds it to a batch unless it is a repeat. */
    public void next(Observations into) throws IOException {
        SortedRun run = runs.element();
        if (isFirstSight(run.rows(), run.row())) {
            into.add(run.rows(), run.row());
        } else {
            repeats++;
        }
        taken++;
        runs.remove();
        if (run.advance()) {
            runs.add(run);
        }
    }

    /** From 0 to 1. */
    public double progress() {
        return size == 0 ? 1 : (double) taken / size;
    }

    public long repeats() {
        return repeats;
    }

    /** From anywhere in the recording. */
    public Collection<Name> names() {
        return names.values();
    }

    public @Nullable Name nameOf(long identity) {
        return names.get(identity);
    }

    @Override
    public void close() throws IOException {
        scratch.close();
    }

    private void collect(Observations batch, Observations unsorted) {
        size += batch.size();
        unsorted.addAll(batch);
        if (unsorted.size() >= RUN_ROWS) {
            spill(unsorted);
        }
    }

    private void spill(Observations unsorted) {
        try {
            var run = new SortedRun(unsorted, scratch);
            if (run.advance()) {
                runs.add(run);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        unsorted.clear();
    }

    private void learn(Name name) {
        names.compute(Identity.keyOf(name.identity()), (_, earlier) -> name.over(earlier));
    }

    private boolean isFirstSight(Observations rows, int row) {
        long rowWindow = rows.time[row] / Verdict.REPEAT_WINDOW_MS;
        if (rowWindow != window) {
            earlierIds = rowWindow == window + 1 ? ids : Map.of();
            ids = new HashMap<>();
            window = rowWindow;
        }
        return !earlierIds.getOrDefault(rows.sensor[row], LongSet.of()).contains(rows.seq[row])
                && ids.computeIfAbsent(rows.sensor[row], _ -> new LongOpenHashSet())
                        .add(rows.seq[row]);
    }
}
