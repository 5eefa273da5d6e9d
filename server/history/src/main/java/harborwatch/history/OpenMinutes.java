package harborwatch.history;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Lineage;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.model.Verdict;
import harborwatch.stream.commit.Commit;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The history of one shard that is not yet in its store, and so belongs in its checkpoint. It follows from the
 * commits alone. A minute is open until the watermark has passed it, and at most two are open at a time.
 */
final class OpenMinutes {
    /** A report can wait this long between its admission and its update, as when it is forwarded across a takeover. */
    private static final long GRACE_MS = 5_000;

    private static final int ELSEWHERE = TrackTable.ABSENT - 1;

    private final int shard;
    private final NavigableMap<Long, Minute> minutes = new TreeMap<>();

    private long sequence;
    private long logTime;

    OpenMinutes(int shard) {
        this.shard = shard;
    }

    /** The log time at which a minute becomes final. */
    static long finalAt(long minute) {
        return (minute + 1) * Minute.LENGTH_MS + Verdict.LATE_AFTER_MS + GRACE_MS;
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

    void record(Commit commit) {
        sequence = commit.position().sequence();
        logTime = commit.logTime();
        TrackRows updates = commit.tracks();
        if (updates.size() > 0) {
            Lineage lineage = commit.lineage();
            long older = Minute.of(logTime - Verdict.LATE_AFTER_MS - GRACE_MS);
            long newer = Minute.of(logTime + Verdict.FUTURE_AFTER_MS);
            if (older == newer) {
                recordSpan(commit, lineage, older, Long.MIN_VALUE, Long.MAX_VALUE);
            } else {
                recordSpan(commit, lineage, older, Long.MIN_VALUE, newer * Minute.LENGTH_MS);
                recordSpan(commit, lineage, newer, newer * Minute.LENGTH_MS, Long.MAX_VALUE);
            }
            revise(commit, older, newer);
        }
    }

    void write(ByteWriter out) {
        out.putVarint(sequence).putLong(logTime).putVarint(minutes.size());
        minutes.values().forEach(minute -> minute.write(out));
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
        return open;
    }

    /** Records the updates whose time is in {@code [from, to)} in one minute. */
    private void recordSpan(Commit commit, Lineage lineage, long number, long from, long to) {
        TrackRows updates = commit.tracks();
        Minute minute = minutes.computeIfAbsent(number, absent -> new Minute(shard, number));
        int[] slotOfRow = new int[updates.size()];
        // Looking all up first lets the processor wait for many cache misses at once.
        for (int row = 0; row < slotOfRow.length; row++) {
            boolean inSpan = updates.time(row) >= from && updates.time(row) < to;
            slotOfRow[row] = inSpan ? minute.slotOf(updates.id(row)) : ELSEWHERE;
        }
        minute.prefetch(slotOfRow);
        for (int row = 0; row < slotOfRow.length; row++) {
            boolean wanted = slotOfRow[row] != ELSEWHERE && isWorthKeeping(updates, row);
            slotOfRow[row] = wanted ? minute.record(slotOfRow[row], updates, row, commit.epoch()) : TrackTable.ABSENT;
        }
        minute.contributors.count(lineage, slotOfRow, logTime);
    }

    private void revise(Commit commit, long oldestMinute, long newestMinute) {
        for (int at = 0; at < commit.revisions().size(); at++) {
            Point point = Point.of(commit.revisions(), at, commit.tracks());
            long number = Minute.of(point.time());
            if (number >= oldestMinute && number <= newestMinute) {
                minutes.computeIfAbsent(number, absent -> new Minute(shard, number))
                        .revise(commit.tracks(), commit.revisions().trackRow(at), commit.epoch(), point);
            }
        }
    }

    /** Other plots are clutter. The row itself says which, since a track may be hidden when it changes shard. */
    private static boolean isWorthKeeping(TrackRows updates, int row) {
        return updates.wasEverShown(row) || updates.status(row) == Status.MERGED;
    }
}
