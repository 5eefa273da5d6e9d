package harborwatch.tracking.state;

import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.model.TypedIdentity;
import harborwatch.model.Verdict;
import harborwatch.tracking.filtering.Sweep;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.geometry.Tiling;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * The committed tracks that a new tracker has yet to read. A track is read as soon as anything looks for its id, its
 * identity or its place, so no rule can tell that it was missing. The rest are read as budgets allow. See journal/takeover.md.
 */
public final class Unread {
    /** By then all are read, since they are listed by where they can be until then. */
    private static final long LONGEST_MS = 8_000;

    /** Until then, they wait for a step with work to spare. */
    private static final long PATIENCE_MS = 3_000;

    /** These take up to a quarter of a second. */
    private static final int MOST_AT_ONCE = 40_000;

    private static final int READ_FOR_A_REPORT = 10;

    private static final Tiling[] TILINGS = {new Tiling(16), new Tiling(19)};
    private static final double[] REACH_M = {700, 5_000};

    // Where an entry's course leads at the takeover, and how far from there a search can find it.
    private static final int LAT = 0;
    private static final int LON = 1;
    private static final int REACH = 2;
    private static final int PLACE = 3;

    private static final int CORRECTED = TrackRows.FLAG_SUPPRESSED | TrackRows.FLAG_IDENTITY_CORRECTED;

    private final TrackTable table;
    private final LongPredicate isHeld;
    private final IntConsumer reader;
    /** The table has a track until the record that drops it is committed. */
    private final LongOpenHashSet dropped = new LongOpenHashSet();

    private final LongArrayList tiles = new LongArrayList();
    private final Offset way = new Offset();
    private final LongArrayList urgent = new LongArrayList();

    // Chains of entries, which count from one. Tiles that share a chain are read together.
    private final long[] ids;
    private final long[] identities;
    private final int[] places;
    private final int[] firstInTile;
    private final int[] nextInTile;
    private final int[] firstNamed;
    private final int[] nextNamed;

    private final long deadlineMs;
    private long owedUntilMs;
    private long reports;
    private int nextChain;
    private int left;
    private boolean isReading;

    /**
     * @param table which from now on changes only by this tracker's own rows
     * @param reader makes the track of one of its rows
     */
    Unread(TrackTable table, LongPredicate isHeld, IntConsumer reader, long nowMs) {
        this.table = table;
        this.isHeld = isHeld;
        this.reader = reader;
        owedUntilMs = nowMs + PATIENCE_MS;
        deadlineMs = nowMs + LONGEST_MS;
        TrackRows rows = table.rows();
        left = rows.size();
        ids = new long[left + 1];
        identities = new long[left + 1];
        places = new int[PLACE * (left + 1)];
        nextInTile = new int[left + 1];
        nextNamed = new int[left + 1];
        firstInTile = new int[HashCommon.nextPowerOfTwo(left + 1)];
        firstNamed = new int[firstInTile.length];
        var place = new Position();
        for (int row = 0; row < rows.size(); row++) {
            list(rows, row, nowMs, place);
        }
        link(firstInTile, nextInTile);
        link(firstNamed, nextNamed);
    }

    int size() {
        return left;
    }

    /** Those that are looked for in other ways, or can be anywhere. */
    void readUrgent() {
        urgent.forEach(this::read);
    }

    /** Counts a step's reports. True once they come so thickly that their searches would soon have read all, at twice the cost. */
    boolean isDearerOnDemand(int moreReports) {
        reports += moreReports;
        return left <= Math.min(MOST_AT_ONCE, READ_FOR_A_REPORT * reports);
    }

    /** How many must be read now, for all to be read in time. */
    long takeOwed(long nowMs) {
        long owed = left * Math.max(0, nowMs - owedUntilMs) / Math.max(1, deadlineMs - owedUntilMs);
        owedUntilMs = Math.max(owedUntilMs, nowMs);
        return owed;
    }

    void readNext(long count) {
        for (long most = left - count; left > most && !isEmpty(); nextChain++) {
            takeOut(firstInTile, nextInTile, nextChain, _ -> true, this::read);
        }
    }

    boolean isEmpty() {
        return left <= 0 || nextChain == firstInTile.length;
    }

    void noteDropped(long id) {
        dropped.add(id);
    }

    void read(long id) {
        int row = isReading ? TrackTable.ABSENT : readAlone(id);
        if (row != TrackTable.ABSENT) {
            readNamed(table.rows().identity(row));
            readNamed(table.rows().sentIdentity(row));
        }
    }

    public void readNamed(long identity) {
        if (identity == Identity.NONE || isReading) {
            return;
        }
        takeOut(
                firstNamed,
                nextNamed,
                chainOfIdentity(identity),
                entry -> identities[entry] == identity,
                this::readAlone);
    }

    /** Reads every track that a search of a box can find. */
    public void readAround(Position centre, double halfWidthM, double halfHeightM) {
        for (int level = 0; level < TILINGS.length; level++) {
            TILINGS[level].cover(
                    centre.latE7, centre.lonE7, halfWidthM + REACH_M[level], halfHeightM + REACH_M[level], tiles);
            for (int i = 0; i < tiles.size(); i++) {
                int chain = chainOfTile(tiles.getLong(i), level);
                takeOut(
                        firstInTile,
                        nextInTile,
                        chain,
                        entry -> reaches(entry, centre, halfWidthM, halfHeightM),
                        this::read);
            }
        }
    }

    private boolean reaches(int entry, Position centre, double halfWidthM, double halfHeightM) {
        int at = PLACE * entry;
        way.between(centre.latE7, centre.lonE7, places[at + LAT], places[at + LON]);
        return Math.abs(way.east) < halfWidthM + places[at + REACH]
                && Math.abs(way.north) < halfHeightM + places[at + REACH];
    }

    private void takeOut(int[] first, int[] next, int chain, IntPredicate isWanted, LongConsumer taker) {
        int before = 0;
        for (int entry = first[chain]; entry != 0; entry = next[entry]) {
            if (!isWanted.test(entry)) {
                before = entry;
                continue;
            }
            if (before == 0) {
                first[chain] = next[entry];
            } else {
                next[before] = next[entry];
            }
            taker.accept(ids[entry]);
        }
    }

    /** Returns its row, if it was unread. */
    private int readAlone(long id) {
        int row = isHeld.test(id) || dropped.contains(id) ? TrackTable.ABSENT : table.rowOf(id);
        if (row != TrackTable.ABSENT) {
            isReading = true;
            reader.accept(row);
            isReading = false;
            left--;
        }
        return row;
    }

    /** Leaves its chains where its links will be. */
    private void list(TrackRows rows, int row, long nowMs, Position place) {
        int entry = row + 1;
        ids[entry] = rows.id(row);
        identities[entry] = TypedIdentity.keyInOneForm(rows.identity(row), rows.identityText(row));
        nextNamed[entry] = identities[entry] == Identity.NONE ? -1 : chainOfIdentity(identities[entry]);
        double eastMps = rows.eastMps(row);
        double northMps = rows.northMps(row);
        double seconds = (nowMs - rows.time(row)) * 1e-3;
        double speedMps = Math.sqrt(eastMps * eastMps + northMps * northMps);
        double reachM = speedMps * Verdict.LATE_AFTER_MS * 1e-3
                + Sweep.mostReachM(rows, row, speedMps, Math.max(seconds, 0) + LONGEST_MS * 1e-3);
        int level = reachM < REACH_M[0] ? 0 : 1;
        if (reachM >= REACH_M[level]
                || (rows.flags(row) & CORRECTED) != 0
                || Condition.emergency(rows.condition(row)) != Emergency.NONE) {
            urgent.add(ids[entry]);
        }
        place.set(rows.latE7(row), rows.lonE7(row)).move(eastMps * seconds, northMps * seconds);
        places[PLACE * entry + LAT] = place.latE7;
        places[PLACE * entry + LON] = place.lonE7;
        places[PLACE * entry + REACH] = (int) reachM;
        nextInTile[entry] = chainOfTile(TILINGS[level].tileAt(place.latE7, place.lonE7), level);
    }

    /** In a loop of its own, so that its waits for memory overlap. */
    private static void link(int[] first, int[] next) {
        for (int entry = next.length - 1; entry > 0; entry--) {
            int chain = next[entry];
            if (chain >= 0) {
                next[entry] = first[chain];
                first[chain] = entry;
            }
        }
    }

    /** Neighbours in a band follow each other, so a share finds the index's buckets in the processor's cache. */
    private int chainOfTile(long tile, int level) {
        int band = (int) (tile >> Integer.SIZE);
        return (HashCommon.mix(TILINGS.length * band + level) + (int) tile) & (firstInTile.length - 1);
    }

    private int chainOfIdentity(long identity) {
        return (int) HashCommon.mix(identity) & (firstNamed.length - 1);
    }
}
