package harborwatch.history;

import harborwatch.model.Lineage;
import harborwatch.model.Revisions;
import harborwatch.model.RowBlock;
import harborwatch.model.RowPicker;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.stream.commit.Commit;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import java.util.function.LongFunction;

/**
 * Puts batches of commits into their minutes. A worker does this for every row, so a first pass over the batch takes
 * the ordinary rows from a few columns, with {@link Minute#skim}. Only the others, and each track's last, are unpacked and
 * recorded whole. The outcome does not depend on where the batches end.
 */
final class Recorder {
    /** In place of a slot, for a track that has ended without being shown. */
    private static final int GONE = -1;

    /** For one that may yet be shown. */
    private static final int UNSHOWN = -2;

    private final LongFunction<Minute> minutes;
    private final EarlyReports unshown;
    private final RowPicker picker = new RowPicker();
    private final int[] usualSlots = new int[RowBlock.ROWS];

    /** By the picker's place: twice the row's slot, plus one if it is in the older minute. */
    private int[] slots = {};

    /** A commit's rows go into two minutes, which may be one. An update from before the newer is in the older. */
    private record Filing(Commit commit, int firstPlace, Minute older, Minute newer, Revisions revisions) {
        long newerFrom() {
            return newer.number * Minute.LENGTH_MS;
        }

        /** Earlier releases began each minute with a point, and a replay must give the minutes that they stored. */
        boolean joinsMinutes() {
            return older.number + 1 == newer.number && !commit.isBefore070();
        }
    }

    /** {@code minutes} opens a minute if need be. */
    Recorder(LongFunction<Minute> minutes, EarlyReports unshown) {
        this.minutes = minutes;
        this.unshown = unshown;
    }

    void record(List<Commit> commits) {
        picker.clear();
        var filings = new Filing[commits.size()];
        for (int i = 0; i < filings.length; i++) {
            filings[i] = commits.get(i).rows().size() == 0 ? null : skim(commits.get(i));
        }
        for (int i = 0; i < filings.length; i++) {
            if (filings[i] != null) {
                record(filings[i]);
            }
            for (long id : commits.get(i).released()) {
                release(id, commits.get(i));
            }
        }
    }

    /** The next shard may show the track, and knows nothing of the reports that it had here. */
    private void release(long id, Commit commit) {
        Contribution[] early = unshown.forget(id);
        if (early.length > 0 && commit.isCurrent()) {
            minutes.apply(OpenMinutes.lastFinalAt(commit.logTime()) + 1).keepCounts(id, early);
        }
    }

    private Filing skim(Commit commit) {
        var filing = new Filing(
                commit,
                picker.add(commit.rows()),
                minutes.apply(OpenMinutes.lastFinalAt(commit.logTime()) + 1),
                minutes.apply(OpenMinutes.newestAt(commit.logTime())),
                commit.revisions());
        filing.older.noteWriterOf(commit);
        filing.newer.noteWriterOf(commit);
        slots = IntArrays.grow(slots, picker.end());
        picker.skim(commit.rows(), block -> skim(filing, block));
        return filing;
    }

    @SuppressWarnings("ReferenceEquality")
    private void skim(Filing filing, RowBlock block) {
        long[] ids = block.ids();
        long[] times = block.times();
        int first = filing.firstPlace + block.first();
        long newerFrom = filing.newerFrom();
        picker.pick(first, -1L >>> -block.size());
        // Nearly all of a block's rows are in one minute.
        Minute usual = times[0] < newerFrom ? filing.older : filing.newer;
        usual.slotsOf(ids, block.size(), usualSlots);
        for (int i = 0; i < block.size(); i++) {
            boolean isOlder = times[i] < newerFrom;
            Minute minute = isOlder ? filing.older : filing.newer;
            slots[first + i] = 2 * (minute == usual ? usualSlots[i] : minute.slotOf(ids[i])) + (isOlder ? 1 : 0);
        }
        var glance = new Minute.Glance(
                block, times, block.labels(), block.conditions(), block.identities(), block.latsE7(), block.lonsE7());
        for (int i = 0; i < block.size(); i++) {
            int slot = slots[first + i];
            if (slot >= 0) {
                int replaced = ((slot & 1) == 0 ? filing.newer : filing.older).skim(slot >> 1, glance, i, first + i);
                if (replaced != Minute.NONE) {
                    picker.drop(replaced);
                }
            } else if ((slot & 1) == 0 && filing.joinsMinutes()) {
                // This row may be joined to the older minute as that is now.
                filing.older.stopSkimming(ids[i]);
            }
        }
    }

    private void record(Filing filing) {
        Revisions revisions = filing.revisions;
        for (int at = 0; at < revisions.size(); at++) {
            picker.pick(filing.firstPlace + revisions.trackRow(at));
        }
        TrackRows updates = picker.unpack(filing.commit.rows(), filing.firstPlace);
        IntArrayList rows = picker.pickedRows();
        filing.newer.prefetch(slots, filing.firstPlace, rows);
        for (int i = 0; i < rows.size(); i++) {
            int row = rows.getInt(i);
            int place = filing.firstPlace + row;
            slots[place] =
                    isWorthKeeping(updates, row) ? record(filing, updates, row, slots[place]) : passOver(updates, row);
        }
        Lineage.forEachRun(
                filing.commit.encodedLineage(),
                (sensor, trackRows, from, to) -> count(filing, updates, sensor, trackRows, from, to));
        revise(filing, updates);
    }

    private int record(Filing filing, TrackRows updates, int row, int skimmed) {
        boolean isOlder = updates.time(row) < filing.newerFrom();
        Minute minute = isOlder ? filing.older : filing.newer;
        int known = skimmed >= 0 ? skimmed >> 1 : minute.slotOf(updates.id(row));
        boolean mayBeNew = known == TrackTable.ABSENT || !minute.rows().wasEverShown(known);
        if (known == TrackTable.ABSENT && !isOlder && filing.joinsMinutes()) {
            known = minute.continueFrom(filing.older, updates, row);
        }
        int slot = minute.record(known, updates, row, filing.commit);
        if (mayBeNew) {
            for (Contribution early : unshown.forget(updates.id(row))) {
                minute.contributors.add(slot, early);
            }
        }
        return 2 * slot + (isOlder ? 1 : 0);
    }

    private int passOver(TrackRows updates, int row) {
        if (updates.status(row).isFinal()) {
            unshown.forget(updates.id(row));
            return GONE;
        }
        return UNSHOWN;
    }

    private void count(Filing filing, TrackRows updates, String sensor, int[] trackRows, int from, int to) {
        long logTime = filing.commit.logTime();
        Contributors newer = filing.newer.contributors;
        long report = newer.entry(sensor, 1, logTime);
        for (int entry = from; entry < to; entry++) {
            int slot = slots[filing.firstPlace + trackRows[entry]];
            if ((slot & (Integer.MIN_VALUE | 1)) == 0) {
                newer.addReport(slot >> 1, report);
            } else if (slot > 0) {
                filing.older.contributors.addReport(slot >> 1, filing.older.contributors.entry(sensor, 1, logTime));
            } else if (slot == UNSHOWN) {
                unshown.count(updates.id(trackRows[entry]), sensor, logTime);
            }
        }
    }

    private void revise(Filing filing, TrackRows updates) {
        Revisions revisions = filing.revisions;
        for (int at = 0; at < revisions.size(); at++) {
            Point point = Point.of(revisions, at, updates);
            long number = Minute.of(point.time());
            if (number == filing.older.number || number == filing.newer.number) {
                (number == filing.older.number ? filing.older : filing.newer)
                        .revise(updates, revisions.trackRow(at), filing.commit, point);
            }
        }
    }

    /** Other plots are clutter. The row itself says which, since a track may be hidden when it changes shard. */
    private static boolean isWorthKeeping(TrackRows updates, int row) {
        return updates.wasEverShown(row) || updates.status(row) == Status.MERGED;
    }
}
