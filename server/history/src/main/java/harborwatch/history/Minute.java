package harborwatch.history;

import harborwatch.history.gaps.Period;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.PackedRows;
import harborwatch.model.RowBlock;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.model.TrailSpacing;
import harborwatch.stream.commit.Commit;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One minute of event time on one shard, while it is still in memory: each track's newest update, and its points,
 * thinned. A worker runs {@link #skim} for every update, so all of it lies in a few flat arrays. A track's
 * place in them is its slot.
 */
final class Minute {
    static final long LENGTH_MS = 60_000;

    static final int NONE = -1;
    // For each slot: its newest point, and a copy of that point's time and place, which saves a cache miss.
    private static final int NEWEST_POINT = 0;
    private static final int KEPT_OFFSET = 1;
    private static final int KEPT_LAT = 2;
    private static final int KEPT_LON = 3;
    private static final int EPOCH = 4;
    // For skimming: the identity of the newest row, that row's place if it was only skimmed, and its look.
    private static final int USUAL_IDENTITY = 5;
    private static final int SKIMMED_AT = 6;
    private static final int USUAL_LOOK = 7;
    // After an unsafe recovery, an epoch needs more than one number.
    private static final int EPOCH_HIGH = 8;

    /** In place of an identity: the track's rows must be recorded whole, until one is. */
    private static final int UNUSUAL = -1;

    static final int[] EMPTY_SLOT = {NONE, -TrailSpacing.LONGEST_GAP_MS, 0, 0, 0, UNUSUAL, NONE, 0, 0};
    private static final int POINT_INTS = 7;

    /** Minutes since 1970. */
    final long number;

    final Contributors contributors;

    final FormerIdentities formerIdentities = new FormerIdentities();

    private final MinutePhases phases = new MinutePhases();
    private final int shard;
    private final TrackTable newest;
    private final IntArrayList slots;
    // For each point: the track's point before it, then the fields of a Point with the time as an offset.
    // That of a revision has its bits inverted.
    private final IntArrayList points;

    // For a summary: the slots that have changed, and where the new points begin.
    private final BitSet changed = new BitSet();
    private int newPointsFrom;
    /** And those that have been joined to another minute's. */
    private final BitSet joined = new BitSet();

    private volatile boolean isClosed;
    /** If so, clients may have read it there, and it must stay as they got it. */
    private boolean isFromEarlierRelease;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the early reads.
    private long prefetched;

    /** The columns that {@link #skim} reads. */
    record Glance(
            RowBlock block,
            long[] times,
            long[] labels,
            long[] conditions,
            long[] identities,
            long[] latsE7,
            long[] lonsE7) {}

    /** It has room for a little more than the one before, since each array that it outgrew would have been promoted. */
    Minute(int shard, long number, @Nullable Minute before) {
        this.shard = shard;
        this.number = number;
        int tracks = before == null ? 0 : before.rows().size() * 9 / 8;
        newest = new TrackTable(new TrackRows(tracks));
        contributors = new Contributors(tracks);
        slots = new IntArrayList(tracks * EMPTY_SLOT.length);
        points = new IntArrayList(before == null ? 0 : before.points.size() * 5 / 4);
    }

    static long of(long time) {
        return Math.floorDiv(time, LENGTH_MS);
    }

    /** Both are included. */
    static Period span(long first, long last) {
        return new Period(first * LENGTH_MS, (last + 1) * LENGTH_MS - 1);
    }

    /** Afterwards nothing changes it, not even a read. */
    void close() {
        if (!isClosed) {
            contributors.settle();
            isClosed = true;
        }
    }

    boolean isClosed() {
        return isClosed;
    }

    void noteWriterOf(Commit commit) {
        isFromEarlierRelease |= !commit.isCurrent();
    }

    /** The newest updates, by slot. */
    TrackRows rows() {
        return newest.rows();
    }

    /** Or {@link TrackTable#ABSENT}. */
    int slotOf(long id) {
        return newest.rowOf(id);
    }

    /** The same for the first {@code count} of many, whose state for {@link #skim} it brings into the cache. */
    void slotsOf(long[] ids, int count, int[] found) {
        newest.rowsOf(ids, count, found);
        int[] state = slots.elements();
        long sum = 0;
        for (int i = 0; i < count && !slots.isEmpty(); i++) {
            int at = Math.max(0, found[i]) * EMPTY_SLOT.length;
            sum += state[at] + state[at + USUAL_LOOK];
        }
        prefetched = sum;
    }

    /**
     * Takes a measured row that changes no identity or look, and keeps its point if that is due. Such a row need not be recorded
     * whole if the track's next is one too. From any other row on, all must be, and the last must be in any case.
     *
     * @return the place of a row that this one makes needless, or {@link #NONE}
     */
    int skim(int slot, Glance rows, int row, int place) {
        int[] state = slots.elements();
        int at = slot * EMPTY_SLOT.length;
        long time = rows.times[row];
        int identity = shortened(rows.identities[row]);
        Status status = RowBlock.status(rows.labels[row]);
        int flags = RowBlock.flags(rows.labels[row]);
        if (identity != state[at + USUAL_IDENTITY]
                || identity == UNUSUAL
                || Phase.lookOf(status, flags, (char) rows.conditions[row]) != state[at + USUAL_LOOK]
                || (flags & (TrackRows.FLAG_HANDED_OVER | TrackRows.FLAG_RESUMES_TRAIL)) != 0
                || !isMeasured(status, flags, time)) {
            state[at + USUAL_IDENTITY] = UNUSUAL;
            return NONE;
        }
        if (isDue(at, time, (int) rows.latsE7[row], (int) rows.lonsE7[row])) {
            keep(at, Point.of(rows, row));
        }
        int replaced = state[at + SKIMMED_AT];
        state[at + SKIMMED_AT] = place;
        return replaced;
    }

    /**
     * Reads what {@link #record} will need, in a loop short enough for the misses to overlap.
     *
     * @param doubledSlots from {@code first} on, by row; odd or negative for those that are not here
     */
    void prefetch(int[] doubledSlots, int first, IntArrayList wanted) {
        TrackRows rows = rows();
        long sum = 0;
        for (int i = 0; i < wanted.size(); i++) {
            int doubled = doubledSlots[first + wanted.getInt(i)];
            if ((doubled & (Integer.MIN_VALUE | 1)) == 0) {
                sum += rows.version(doubled >> 1) + rows.identity(doubled >> 1);
                sum += slots.getInt((doubled >> 1) * EMPTY_SLOT.length + EPOCH);
            }
        }
        prefetched = sum;
    }

    /** Takes what {@link #slotOf} gave, and returns the track's slot. */
    int record(int slot, TrackRows updates, int row, Commit commit) {
        boolean isMeasured = isMeasured(updates, row);
        boolean isKeptElsewhere = isMeasured && isHandedOver(updates.flags(row));
        int look = Phase.lookOf(updates, row);
        if (slot == TrackTable.ABSENT) {
            slot = addSlot(updates, row);
            if (!isMeasured || isKeptElsewhere) {
                long since = isMeasured ? updates.time(row) : commit.logTime();
                phases.begin(slot, new Phase(look, since, updates.version(row)));
            }
        } else {
            if (look != Phase.lookOf(rows(), slot)) {
                // A row that ends, hides or alarms a track may keep the time of its last report.
                boolean isReport = isMeasured && updates.time(row) > rows().time(slot);
                long since = isReport ? updates.time(row) : commit.logTime();
                phases.change(rows(), slot, new Phase(look, since, updates.version(row)));
            }
            // A track that falls silent keeps its last reported position, though that was not due. Earlier releases
            // did not do so, and a replay of their records must give the minute that they may have stored.
            // One that comes back keeps the position at which it left, which no other shard has.
            if ((!isMeasured || isKeptElsewhere) && isNewestUnkept(slot) && !commit.isOld()) {
                keepLastPosition(slot, commit);
            }
            if (rows().identity(slot) != updates.identity(row)) {
                formerIdentities.add(rows(), slot);
            }
            rows().update(slot, updates, row);
        }
        int at = slot * EMPTY_SLOT.length;
        noteRecorded(slot, commit.epoch(), updates, row);
        if (isKeptElsewhere) {
            // Reads may leave that point out, so the next must not wait 20 s from it.
            int latE6 = commit.isCurrent() ? TrailSpacing.NOWHERE_E6 : updates.latE7(row) / 10;
            noteKept(slot, offset(updates.time(row)), latE6, updates.lonE7(row) / 10);
        } else if (isMeasured
                && (isDue(at, updates.time(row), updates.latE7(row), updates.lonE7(row))
                        || resumesTrail(at, updates, row))) {
            keep(at, Point.of(updates, row));
        }
        return slot;
    }

    /** If it is so soon after the point before that reads leave it out, the next is due as soon as may be. */
    private void keepLastPosition(int slot, Commit commit) {
        int at = slot * EMPTY_SLOT.length;
        boolean isTooSoon = offset(rows().time(slot)) - slots.getInt(at + KEPT_OFFSET) < TrailSpacing.SHORTEST_GAP_MS;
        keep(at, Point.of(rows(), slot));
        if (isTooSoon && commit.isCurrent()) {
            slots.set(at + KEPT_LAT, TrailSpacing.NOWHERE_E6);
            joined.set(slot);
        }
    }

    /** For a track that leaves the shard without having been shown. It gets a chunk that {@link Chunk#hasOnlyCounts}. */
    void keepCounts(long id, Contribution[] counts) {
        int slot = slotOf(id);
        if (slot == TrackTable.ABSENT) {
            var blank = new TrackRows(1);
            blank.setHead(blank.add(id), Chunk.NO_VERSION, Status.TENTATIVE, Kind.UNKNOWN, 0);
            blank.setPosition(0, number * LENGTH_MS - 1, 0, 0, 0, Float.NaN);
            slot = addSlot(blank, 0);
            phases.begin(slot, new Phase(Phase.lookOf(blank, 0), MinutePhases.EVER, Chunk.NO_VERSION));
        }
        for (Contribution each : counts) {
            contributors.add(slot, each);
        }
        changed.set(slot);
    }

    /**
     * Gives a slot to a track that goes on from the minute before, so that its next point is due as if there were no turn
     * of the minute. Its last position in that minute is then no point, unless it was due or a silence followed.
     *
     * @return the slot, in which the row is yet to be recorded, or {@link TrackTable#ABSENT}
     */
    int continueFrom(Minute before, TrackRows updates, int row) {
        int from = before.slotOf(updates.id(row));
        if (from == TrackTable.ABSENT
                || !isMeasured(updates, row)
                || isHandedOver(updates.flags(row))
                || !before.isMeasured(before.rows(), from)
                || updates.time(row) - before.rows().time(from) >= TrailSpacing.LONGEST_GAP_MS) {
            return TrackTable.ABSENT;
        }
        int slot = addSlot(updates, row);
        if (Phase.lookOf(updates, row) != Phase.lookOf(before.rows(), from)) {
            phases.begin(slot, new Phase(Phase.lookOf(updates, row), updates.time(row), updates.version(row)));
        }
        int[] its = before.slots.elements();
        int at = from * EMPTY_SLOT.length;
        noteKept(slot, its[at + KEPT_OFFSET] - (int) LENGTH_MS, its[at + KEPT_LAT], its[at + KEPT_LON]);
        before.noteKept(from, before.offset(before.rows().time(from)), its[at + KEPT_LAT], its[at + KEPT_LON]);
        return slot;
    }

    /** Has the track's next row recorded whole. */
    void stopSkimming(long id) {
        int slot = slotOf(id);
        if (slot != TrackTable.ABSENT) {
            slots.set(slot * EMPTY_SLOT.length + USUAL_IDENTITY, UNUSUAL);
        }
    }

    /** Takes a point that late reports have added or corrected. It replaces those near it, when the chunk is made. */
    void revise(TrackRows updates, int row, Commit commit, Point point) {
        int slot = slotOf(updates.id(row));
        if (slot == TrackTable.ABSENT) {
            slot = record(slot, updates, row, commit);
        }
        append(slot * EMPTY_SLOT.length, ~offset(point.time()), point);
        changed.set(slot);
    }

    void forgetChanges() {
        changed.clear();
        joined.clear();
        newPointsFrom = points.size();
    }

    /** For each track that has changed since {@link #forgetChanges}: its new points, and all else of it whole. */
    void writeChanges(ByteWriter out) {
        int[] changedSlots = changed.stream().toArray();
        var changes = new TrackRows(changedSlots.length);
        for (int slot : changedSlots) {
            changes.addPublished(rows(), slot);
        }
        PackedRows.write(out, changes);
        contributors.writeNames(out);
        var newPoints = new IntArrayList();
        int[] all = points.elements();
        for (int slot : changedSlots) {
            int at = slot * EMPTY_SLOT.length;
            newPoints.clear();
            for (int p = slots.getInt(at + NEWEST_POINT); p >= newPointsFrom; p = all[p]) {
                newPoints.add(p);
            }
            out.putVarint(epochAt(at)).putVarint(newPoints.size());
            for (int i = newPoints.size() - 1; i >= 0; i--) {
                int p = newPoints.getInt(i);
                out.putSignedVarint(all[p + 1]);
                out.putSignedVarint(all[p + 2] - rows().latE7(slot) / 10);
                out.putSignedVarint(all[p + 3] - rows().lonE7(slot) / 10);
                out.putSignedVarint(all[p + 4]).putSignedVarint(all[p + 5]);
                // Mostly absent, which this makes zero.
                out.putSignedVarint(all[p + 6] ^ Point.NO_ALTITUDE);
            }
            contributors.writeSlot(out, slot);
            formerIdentities.writeSlot(out, slot);
        }
        phases.writeChanges(out, changedSlots);
        out.putVarint(joined.cardinality());
        joined.stream().forEach(slot -> {
            int at = slot * EMPTY_SLOT.length;
            out.putVarint(Arrays.binarySearch(changedSlots, slot)).putSignedVarint(slots.getInt(at + KEPT_OFFSET));
            out.putSignedVarint(slots.getInt(at + KEPT_LAT) - rows().latE7(slot) / 10);
            out.putSignedVarint(slots.getInt(at + KEPT_LON) - rows().lonE7(slot) / 10);
        });
    }

    /** Some of the points may be here already. A revision that is here twice counts once. */
    void readChanges(ByteReader in) {
        TrackRows changes = PackedRows.read(in);
        Contributors.Source source = contributors.readNames(in);
        for (int row = 0; row < changes.size(); row++) {
            int slot = slotOf(changes.id(row));
            if (slot == TrackTable.ABSENT) {
                slot = addSlot(changes, row);
            } else {
                rows().set(slot, changes, row);
            }
            noteRecorded(slot, in.getVarint(), changes, row);
            int at = slot * EMPTY_SLOT.length;
            for (int left = in.getCount(); left > 0; left--) {
                int offset = (int) in.getSignedVarint();
                var point = new Point(
                        number * LENGTH_MS + offset,
                        (int) in.getSignedVarint() + changes.latE7(row) / 10,
                        (int) in.getSignedVarint() + changes.lonE7(row) / 10,
                        (int) in.getSignedVarint(),
                        (int) in.getSignedVarint(),
                        (int) in.getSignedVarint() ^ Point.NO_ALTITUDE);
                if (offset < 0) {
                    append(at, offset, point);
                } else if (offset > slots.getInt(at + KEPT_OFFSET)) {
                    keep(at, point);
                }
            }
            contributors.readSlot(in, slot, source);
            formerIdentities.readSlot(in, slot);
        }
        phases.read(in, row -> slotOf(changes.id(row)));
        for (int left = in.getCount(); left > 0; left--) {
            int row = in.getVarintAsInt();
            setKept(
                    slotOf(changes.id(row)),
                    (int) in.getSignedVarint(),
                    (int) in.getSignedVarint() + changes.latE7(row) / 10,
                    (int) in.getSignedVarint() + changes.lonE7(row) / 10);
        }
    }

    /** A track's points are linked, and long out of the cache. Walking many tracks' side by side overlaps the misses. */
    List<Chunk> chunks(int[] wantedSlots) {
        int[] all = points.elements();
        int[] next = new int[wantedSlots.length];
        long sum = 0;
        for (int i = 0; i < next.length; i++) {
            int slot = wantedSlots[i];
            next[i] = slots.getInt(slot * EMPTY_SLOT.length + NEWEST_POINT);
            sum += rows().id(slot) + rows().mergedInto(slot) + contributors.peek(slot);
        }
        for (int left = next.length; left > 0; ) {
            int going = 0;
            for (int i = 0; i < left; i++) {
                if (next[i] != NONE) {
                    sum += all[next[i] + POINT_INTS - 1];
                    next[going++] = all[next[i]];
                }
            }
            left = going;
        }
        prefetched = sum;
        var chunks = new ArrayList<Chunk>(wantedSlots.length);
        for (int slot : wantedSlots) {
            chunks.add(chunk(slot));
        }
        return chunks;
    }

    /** A track's points end with its newest position, whether or not that was due. */
    Chunk chunk(int slot) {
        int at = slot * EMPTY_SLOT.length;
        String identity = Identity.text(rows().identity(slot), rows().identityText(slot));
        var trail = new ArrayList<Point>();
        if (isNewestUnkept(slot)) {
            trail.add(Point.of(rows(), slot).withIdentity(identity));
        }
        var revised = new ArrayList<Point>();
        int[] all = points.elements();
        for (int p = slots.getInt(at + NEWEST_POINT); p != NONE; p = all[p]) {
            boolean isRevision = all[p + 1] < 0;
            long time = number * LENGTH_MS + (isRevision ? ~all[p + 1] : all[p + 1]);
            (isRevision ? revised : trail)
                    .add(new Point(time, all[p + 2], all[p + 3], all[p + 4], all[p + 5], all[p + 6], identity));
        }
        Collections.reverse(trail);
        List<Point> whole = revised.isEmpty() ? trail : RevisedTrail.of(trail, revised);
        formerIdentities.label(whole, slot);
        var last = new TrackRows(1);
        last.addPublished(rows(), slot);
        List<Phase> shown = phases.of(slot);
        if (!isFromEarlierRelease
                && !trail.isEmpty()
                && whole.getFirst().time() < trail.getFirst().time()) {
            shown = phases.datedFrom(trail.getFirst().time(), rows(), slot);
        }
        long firmUntil = isFromEarlierRelease ? Chunk.lastTimeOf(whole) : 0;
        return new Chunk(shard, epochAt(at), last, whole, contributors.of(slot), shown, firmUntil);
    }

    void write(ByteWriter out) {
        rows().write(out.putLong(number));
        for (IntArrayList list : List.of(slots, points)) {
            out.putVarint(list.size()).putInts(list.elements(), list.size());
        }
        contributors.write(out, rows().size());
        formerIdentities.write(out);
        phases.write(out);
        out.putByte(isFromEarlierRelease ? 1 : 0);
    }

    static Minute read(int shard, ByteReader in) {
        var minute = new Minute(shard, in.getLong(), null);
        TrackRows rows = TrackRows.read(in);
        for (int row = 0; row < rows.size(); row++) {
            minute.newest.put(rows, row);
        }
        for (IntArrayList list : List.of(minute.slots, minute.points)) {
            list.size(in.getCount());
            in.getInts(list.elements(), list.size());
        }
        minute.contributors.read(in, rows.size());
        minute.formerIdentities.read(in);
        minute.phases.read(in, slot -> slot);
        minute.isFromEarlierRelease = in.getByte() != 0;
        return minute;
    }

    private int addSlot(TrackRows updates, int row) {
        newest.put(updates, row);
        slots.addElements(slots.size(), EMPTY_SLOT);
        return rows().size() - 1;
    }

    private long epochAt(int at) {
        return (long) slots.getInt(at + EPOCH_HIGH) << Integer.SIZE | Integer.toUnsignedLong(slots.getInt(at + EPOCH));
    }

    private void noteRecorded(int slot, long epoch, TrackRows updates, int row) {
        int[] state = slots.elements();
        int at = slot * EMPTY_SLOT.length;
        state[at + EPOCH] = (int) epoch;
        state[at + EPOCH_HIGH] = (int) (epoch >> Integer.SIZE);
        state[at + USUAL_IDENTITY] = isMeasured(updates, row) ? shortened(updates.identity(row)) : UNUSUAL;
        state[at + USUAL_LOOK] = Phase.lookOf(updates, row);
        state[at + SKIMMED_AT] = NONE;
        changed.set(slot);
    }

    /** Predictions are not history, and an update from a minute that is already final adds nothing to it. */
    private boolean isMeasured(TrackRows updates, int row) {
        return isMeasured(updates.status(row), updates.flags(row), updates.time(row));
    }

    private boolean isMeasured(Status status, int flags, long time) {
        return TrackRows.isOnScreen(status, flags)
                && (flags & TrackRows.FLAG_COASTING) == 0
                && Long.compareUnsigned(time - number * LENGTH_MS, LENGTH_MS) < 0;
    }

    private static boolean isHandedOver(int flags) {
        return (flags & TrackRows.FLAG_HANDED_OVER) != 0;
    }

    /** Exact, except for the hash of a text. */
    private static int shortened(long identity) {
        return Identity.needsText(identity) ? UNUSUAL : (int) identity << 2 | (int) (identity >> Integer.SIZE);
    }

    private boolean isNewestUnkept(int slot) {
        return isMeasured(rows(), slot)
                && offset(rows().time(slot)) > slots.getInt(slot * EMPTY_SLOT.length + KEPT_OFFSET);
    }

    private boolean isDue(int at, long time, int latE7, int lonE7) {
        int[] state = slots.elements();
        return TrailSpacing.isDue(
                offset(time) - state[at + KEPT_OFFSET],
                latE7 / 10 - state[at + KEPT_LAT],
                lonE7 / 10 - state[at + KEPT_LON]);
    }

    /** After a handoff, this minute counts from the position at which the track arrived, which may be no point. */
    private boolean resumesTrail(int at, TrackRows updates, int row) {
        return (updates.flags(row) & TrackRows.FLAG_RESUMES_TRAIL) != 0
                && offset(updates.time(row)) > slots.getInt(at + KEPT_OFFSET);
    }

    private void keep(int at, Point point) {
        int[] state = slots.elements();
        state[at + KEPT_OFFSET] = offset(point.time());
        state[at + KEPT_LAT] = point.latE6();
        state[at + KEPT_LON] = point.lonE6();
        append(at, offset(point.time()), point);
    }

    /** The next point is due as if one had been kept then, unless a later one has been. */
    private void noteKept(int slot, int offset, int latE6, int lonE6) {
        if (offset > slots.getInt(slot * EMPTY_SLOT.length + KEPT_OFFSET)) {
            setKept(slot, offset, latE6, lonE6);
        }
        changed.set(slot);
        joined.set(slot);
    }

    private void setKept(int slot, int offset, int latE6, int lonE6) {
        int at = slot * EMPTY_SLOT.length;
        slots.set(at + KEPT_OFFSET, offset);
        slots.set(at + KEPT_LAT, latE6);
        slots.set(at + KEPT_LON, lonE6);
    }

    private void append(int at, int offset, Point point) {
        points.addElements(points.size(), new int[] {
            slots.set(at + NEWEST_POINT, points.size()),
            offset,
            point.latE6(),
            point.lonE6(),
            point.eastDmps(),
            point.northDmps(),
            point.altM()
        });
    }

    private int offset(long time) {
        return (int) (time - number * LENGTH_MS);
    }
}
