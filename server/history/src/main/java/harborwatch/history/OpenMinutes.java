package harborwatch.history;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Verdict;
import harborwatch.stream.commit.Backlog;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.Summary;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The history of one shard that is not yet in its store, and so belongs in its checkpoint. It follows from the
 * commits alone. A minute is open until the watermark has passed it, and at most two are open at a time. It is then
 * closed, and no longer changes. Only {@link #oldestIfClosed} and {@link #removeOldest} need no lock.
 */
final class OpenMinutes implements Backlog.Table {
    /** A report can wait this long between its admission and its update, as when it is forwarded across a takeover. */
    private static final long GRACE_MS = 5_000;

    private final int shard;
    private final NavigableMap<Long, Minute> minutes = new ConcurrentSkipListMap<>();

    private final EarlyReports unshown = new EarlyReports();
    private final Recorder recorder = new Recorder(this::minute, unshown);
    private long sequence;
    private long logTime;

    /** On a worker: those that have been open since the last summary, which was through that sequence. */
    private @Nullable Set<Minute> unsummarised;

    private long summarised;
    private int summaryBytes;

    OpenMinutes(int shard) {
        this.shard = shard;
    }

    /** The log time at which a minute becomes final. */
    static long finalAt(long minute) {
        return (minute + 1) * Minute.LENGTH_MS + Verdict.LATE_AFTER_MS + GRACE_MS;
    }

    /** The newest minute that is final at a log time. */
    static long lastFinalAt(long logTime) {
        return Minute.of(logTime - Verdict.LATE_AFTER_MS - GRACE_MS) - 1;
    }

    static long newestAt(long logTime) {
        return Minute.of(logTime + Verdict.FUTURE_AFTER_MS);
    }

    long sequence() {
        return sequence;
    }

    long logTime() {
        return logTime;
    }

    /** Oldest first. The first may be final, and on its way to the store. */
    List<Minute> all() {
        return List.copyOf(minutes.values());
    }

    void removeOldest() {
        minutes.pollFirstEntry();
    }

    @Nullable
    Minute oldestIfClosed() {
        Map.Entry<Long, Minute> oldest = minutes.firstEntry();
        return oldest != null && oldest.getValue().isClosed() ? oldest.getValue() : null;
    }

    void closeThrough(long number) {
        minutes.headMap(number, true).values().forEach(Minute::close);
    }

    @Override
    public void apply(List<Commit> commits) {
        recorder.record(commits);
        advanceTo(commits.getLast());
    }

    /** The next summary covers the commits from here on. */
    void beginSummary() {
        unsummarised = new LinkedHashSet<>();
        summarised = sequence;
    }

    void stopSummarising() {
        unsummarised = null;
    }

    Summary takeSummary() {
        Set<Minute> changed = Objects.requireNonNull(unsummarised);
        var out = new ByteWriter(summaryBytes + summaryBytes / 4).putVarint(changed.size());
        for (Minute minute : changed) {
            int section = out.putLong(minute.number).beginSection();
            minute.writeChanges(out);
            out.endSection(section);
        }
        unshown.write(out);
        summaryBytes = out.size();
        var summary = new Summary(Summary.Kind.TRAILS, summarised, sequence, out.view());
        beginSummary();
        return summary;
    }

    @Override
    public void applySummary(ByteReader changes, Commit last) {
        for (int left = changes.getCount(); left > 0; left--) {
            long number = changes.getLong();
            var ofMinute = new ByteReader(changes.take(changes.getInt()));
            if (number > lastFinalAt(logTime)) {
                minute(number).readChanges(ofMinute);
                minute(number).noteWriterOf(last);
            }
        }
        unshown.read(changes);
        advanceTo(last);
    }

    private void advanceTo(Commit commit) {
        sequence = commit.position().sequence();
        logTime = commit.logTime();
        closeThrough(lastFinalAt(logTime));
    }

    void write(ByteWriter out) {
        // The oldest may be removed meanwhile.
        List<Minute> written = all();
        out.putVarint(sequence).putLong(logTime).putVarint(written.size());
        written.forEach(minute -> minute.write(out));
        unshown.write(out);
    }

    static OpenMinutes read(int shard, ByteReader in) {
        var open = new OpenMinutes(shard);
        open.sequence = in.getVarint();
        open.logTime = in.getLong();
        for (int left = in.getCount(); left > 0; left--) {
            Minute minute = Minute.read(shard, in);
            open.minutes.put(minute.number, minute);
        }
        open.unshown.read(in);
        open.closeThrough(lastFinalAt(open.logTime));
        return open;
    }

    private Minute minute(long number) {
        Minute minute = minutes.computeIfAbsent(number, _ -> new Minute(shard, number, minutes.get(number - 1)));
        if (unsummarised != null && unsummarised.add(minute)) {
            minute.forgetChanges();
        }
        return minute;
    }
}
