package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Lineage;
import harborwatch.model.PackedRows;
import harborwatch.model.Revisions;
import harborwatch.model.TrackRows;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A record that is committed and has passed the fence. Nothing leaves a shard except from one of these. Immutable
 * by agreement, so any thread may read it.
 *
 * @param previous the sequence of the commit before, which after an outage is more than one less
 * @param entry the log entry that this was read from, for passing on to a reader on another node
 * @param dependencies for each other shard, the sequence of its newest commit that must be published before this
 *     one. Complete and transitive.
 * @param rows one for each track that changed
 * @param released the tracks that leave for another shard, after any row above
 * @param observations an encoded {@link harborwatch.stream.segment.SegmentPart}, or nothing
 * @param summaryPiece one of {@link SummaryPieces}, or nothing
 */
public record Commit(
        int shard,
        long previous,
        LogPosition position,
        long epoch,
        long logTime,
        ShardCounters dependencies,
        PackedRows rows,
        long[] released,
        ByteBuffer encodedLineage,
        ByteBuffer observations,
        ByteBuffer encodedRevisions,
        ByteBuffer summaryPiece,
        ByteBuffer encodedLedger,
        ByteBuffer entry) {
    /** A worker appends no more records than this before the first of them is committed. */
    public static final int MOST_IN_FLIGHT = 3;

    /** Versions 3 and 4 have the same layout. History tells them apart. */
    private static final int VERSION = 5;

    private static final int BEFORE_SUMMARIES = 2;
    private static final int FIRST_VERSION = 1;

    /** A record as the worker composes it, before the log has had its say. */
    public record Draft(
            long epoch,
            long previous,
            long sequence,
            long logTime,
            ShardCounters dependencies,
            TrackRows tracks,
            long[] released,
            Lineage lineage,
            ByteBuffer observations,
            Revisions revisions,
            ByteBuffer summaryPiece,
            Ledger ledger) {

        /** Composes the entry in {@code scratch}, whose earlier content is lost. */
        public ByteBuffer toEntry(ByteWriter scratch) {
            scratch.clear();
            scratch.putByte(VERSION).putVarint(epoch).putVarint(previous + 1);
            scratch.putVarint(sequence - previous - 1).putLong(logTime);
            dependencies.write(scratch);
            PackedRows.write(scratch, tracks);
            scratch.putVarint(released.length).putLongs(released, released.length);
            int section = scratch.beginSection();
            lineage.write(scratch);
            scratch.endSection(section);
            section = scratch.putVarint(observations.remaining())
                    .putBytes(observations)
                    .beginSection();
            revisions.write(scratch);
            scratch.endSection(section);
            ledger.write(scratch.putVarint(summaryPiece.remaining()).putBytes(summaryPiece));
            return ByteBuffer.wrap(scratch.toBytes());
        }
    }

    /**
     * The fence. Returns null for an entry that every reader must ignore: one that landed in a later term than its
     * worker's, or that follows a lost record. A term has one worker, which never reuses a sequence number, so a
     * record that passes was computed from exactly the state that the log holds before it.
     *
     * @param previous the position of the last commit before this entry
     */
    public static @Nullable Commit accept(int shard, LogPosition previous, long index, long term, ByteBuffer entry) {
        // All the parts share one array, which may be a copy.
        ByteBuffer whole = new ByteReader(entry).take(entry.remaining());
        var in = new ByteReader(whole);
        int version = in.getVersion("a record of shard " + shard, VERSION);
        long epoch = in.getVarint();
        long sequence = in.getVarint();
        if (epoch != term || sequence != previous.sequence() + 1) {
            return null;
        }
        long skipped = version == FIRST_VERSION ? 0 : in.getVarint();
        long logTime = in.getLong();
        ShardCounters dependencies = ShardCounters.read(in);
        PackedRows rows = version == FIRST_VERSION ? PackedRows.unrounded(TrackRows.read(in)) : PackedRows.take(in);
        long[] released = new long[in.getCount()];
        in.getLongs(released, released.length);
        ByteBuffer lineage = in.take(in.getInt());
        ByteBuffer observations = in.take(version == FIRST_VERSION ? 0 : in.getCount());
        ByteBuffer revisions = in.take(version == FIRST_VERSION ? 0 : in.getInt());
        ByteBuffer summaryPiece = in.take(version <= BEFORE_SUMMARIES ? 0 : in.getCount());
        ByteBuffer ledger = in.take(in.remaining());
        var position = new LogPosition(index, sequence + skipped);
        return new Commit(
                shard,
                previous.sequence(),
                position,
                epoch,
                logTime,
                dependencies,
                rows,
                released,
                lineage,
                observations,
                revisions,
                summaryPiece,
                ledger,
                whole);
    }

    /** For a reader that begins amid a log: the sequence of the commit that an entry claims to follow. */
    public static long previousOf(ByteBuffer entry) {
        var in = new ByteReader(entry);
        in.getVersion("a record", VERSION);
        in.getVarint();
        return in.getVarint() - 1;
    }

    /** Unpacks the rows, and keeps them with the commit. What reads every commit uses {@link PackedRows#unpackInto}. */
    public TrackRows tracks() {
        return rows.unpacked();
    }

    /** A copy of only the parts that one of the tables reads. It lasts while those bytes of {@code block} do. */
    Commit copyInto(ByteWriter block, Summary.Kind table) {
        ByteBuffer none = ByteBuffer.allocate(0);
        ByteBuffer lineage = table == Summary.Kind.TRAILS ? encodedLineage : none;
        ByteBuffer revisions = table == Summary.Kind.TRAILS ? encodedRevisions : none;
        int start = block.size();
        rows.write(block.putByte(version()));
        var in = new ByteReader(
                block.putBytes(lineage).putBytes(revisions).view().position(start));
        ByteBuffer onlyVersion = in.take(1);
        return new Commit(
                shard,
                previous,
                position,
                epoch,
                logTime,
                dependencies,
                PackedRows.take(in),
                released,
                in.take(lineage.remaining()),
                none,
                in.take(revisions.remaining()),
                none,
                none,
                onlyVersion);
    }

    /** True if a release before 0.5.0 wrote the record. */
    public boolean isOld() {
        return version() == FIRST_VERSION;
    }

    /** True if a release before 0.7.0 wrote the record. */
    public boolean isBefore070() {
        return version() < 4;
    }

    /** False if 0.8.0 or an earlier release wrote the record. */
    public boolean isCurrent() {
        return version() == VERSION;
    }

    private int version() {
        return entry.hasRemaining() ? entry.get(entry.position()) : VERSION;
    }

    public Revisions revisions() {
        return encodedRevisions.hasRemaining() ? Revisions.read(new ByteReader(encodedRevisions)) : new Revisions();
    }

    /** Decodes the lineage, whose rows are those of {@link #tracks}. Most readers never need it. */
    public Lineage lineage() {
        return Lineage.read(new ByteReader(encodedLineage));
    }

    /** Decodes the part that only the shard's own replicas need. */
    public Ledger ledger() {
        return Ledger.read(new ByteReader(encodedLedger));
    }
}
