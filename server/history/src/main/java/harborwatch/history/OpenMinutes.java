package harborwatch.history;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Lineage;
import harborwatch.model.Revisions;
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

    // In place of a slot.
    private static final int UNSHOWN = -1;
    private static final int GONE = -2;

    private final int shard;
    private final NavigableMap<Long, Minute> minutes = new TreeMap<>();

    private final EarlyReports unshown = new EarlyReports();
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

    void record(Commit commit, TrackRows updates) {
        sequence = commit.position().sequence();
        logTime = commit.logTime();
        if (updates.size() > 0) {
            long older = lastFinalAt(logTime) + 1;
            long newer = Minute.of(logTime + Verdict.FUTURE_AFTER_MS);
            recordRows(commit, updates, minute(older), minute(newer));
            revise(commit, updates, older, newer);
        }
        for (long id : commit.released()) {
            unshown.forget(id);
        }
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

    /** The two minutes may be one. An update from before the newer goes into the older, however old it is. */
    private void recordRows(Commit commit, TrackRows updates, Minute older, Minute newer) {
        long newerFrom = newer.number * Minute.LENGTH_MS;
        int[] slotOfRow = new int[updates.size()];
        // Looking all up first lets the processor wait for many cache misses at once.
        for (int row = 0; row < slotOfRow.length; row++) {
            slotOfRow[row] = (updates.time(row) < newerFrom ? older : newer).slotOf(updates.id(row));
        }
        newer.prefetch(slotOfRow);
        // Each becomes twice the slot, plus one in the older minute.
        int[] places = slotOfRow;
        for (int row = 0; row < slotOfRow.length; row++) {
            Minute minute = updates.time(row) < newerFrom ? older : newer;
            places[row] = isWorthKeeping(updates, row)
                    ? 2 * recordRow(minute, slotOfRow[row], updates, row, commit.epoch()) + (minute == newer ? 0 : 1)
                    : passOver(updates, row);
        }
        countSensors(commit.lineage(), updates, places, older.contributors, newer.contributors);
    }

    private int recordRow(Minute minute, int knownSlot, TrackRows updates, int row, long epoch) {
        boolean mayBeNew = knownSlot == TrackTable.ABSENT || !minute.rows().wasEverShown(knownSlot);
        int slot = minute.record(knownSlot, updates, row, epoch);
        if (mayBeNew) {
            for (Contribution early : unshown.forget(updates.id(row))) {
                minute.contributors.add(slot, early);
            }
        }
        return slot;
    }

    private int passOver(TrackRows updates, int row) {
        if (updates.status(row).isFinal()) {
            unshown.forget(updates.id(row));
            return GONE;
        }
        return UNSHOWN;
    }

    private void countSensors(
            Lineage lineage, TrackRows updates, int[] places, Contributors older, Contributors newer) {
        for (int entry = 0; entry < lineage.size(); ) {
            String sensor = lineage.sensor(entry);
            long inOlder = older.entry(sensor, 1, logTime);
            long inNewer = newer.entry(sensor, 1, logTime);
            for (; entry < lineage.size() && sensor.equals(lineage.sensor(entry)); entry++) {
                int place = places[lineage.trackRow(entry)];
                if (place == UNSHOWN) {
                    unshown.count(updates.id(lineage.trackRow(entry)), sensor, logTime);
                } else if (place >= 0) {
                    ((place & 1) == 0 ? newer : older).add(place >> 1, (place & 1) == 0 ? inNewer : inOlder);
                }
            }
        }
    }

    private Minute minute(long number) {
        return minutes.computeIfAbsent(number, _ -> new Minute(shard, number));
    }

    private void revise(Commit commit, TrackRows updates, long oldestMinute, long newestMinute) {
        Revisions revisions = commit.revisions();
        for (int at = 0; at < revisions.size(); at++) {
            Point point = Point.of(revisions, at, updates);
            long number = Minute.of(point.time());
            if (number >= oldestMinute && number <= newestMinute) {
                minute(number).revise(updates, revisions.trackRow(at), commit.epoch(), point);
            }
        }
    }

    /** Other plots are clutter. The row itself says which, since a track may be hidden when it changes shard. */
    private static boolean isWorthKeeping(TrackRows updates, int row) {
        return updates.wasEverShown(row) || updates.status(row) == Status.MERGED;
    }
}
