package harborwatch.history;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Verdict;
import harborwatch.stream.commit.Commit;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The history of one shard that is not yet in its store, and so belongs in its checkpoint. It follows from the
 * commits alone. A minute is open until the watermark has passed it, and at most two are open at a time.
 */
final class OpenMinutes {
    /** A report can wait this long between its admission and its update, as when it is forwarded across a takeover. */
    private static final long GRACE_MS = 5_000;

    private final int shard;
    private final NavigableMap<Long, Minute> minutes = new TreeMap<>();

    private final EarlyReports unshown = new EarlyReports();
    private final Recorder recorder = new Recorder(this::minute, unshown);
    private long sequence;
    private long logTime;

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

    /** Afterwards no read changes it. */
    @Nullable
    Minute oldestIfFinal(long atLogTime) {
        if (minutes.isEmpty() || atLogTime < finalAt(minutes.firstKey())) {
            return null;
        }
        Minute oldest = minutes.firstEntry().getValue();
        oldest.contributors.settle();
        return oldest;
    }

    void record(List<Commit> commits) {
        recorder.record(commits);
        sequence = commits.getLast().position().sequence();
        logTime = commits.getLast().logTime();
    }

    void write(ByteWriter out) {
        out.putVarint(sequence).putLong(logTime).putVarint(minutes.size());
        minutes.values().forEach(minute -> minute.write(out));
        unshown.write(out);
    }

    static OpenMinutes read(int shard, ByteReader in, int version) {
        var open = new OpenMinutes(shard);
        open.sequence = in.getVarint();
        open.logTime = in.getLong();
        if (version == 1) {
            // The ids of the tracks that had been live.
            in.take((long) in.getCount() * Long.BYTES);
        }
        for (int left = in.getCount(); left > 0; left--) {
            Minute minute = Minute.read(shard, in, version);
            open.minutes.put(minute.number, minute);
        }
        if (version > 1) {
            open.unshown.read(in);
        }
        return open;
    }

    private Minute minute(long number) {
        return minutes.computeIfAbsent(number, _ -> new Minute(shard, number));
    }
}
