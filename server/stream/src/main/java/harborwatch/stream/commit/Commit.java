package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Lineage;
import harborwatch.model.PackedRows;
import harborwatch.model.Revisions;
import harborwatch.model.Sections;
import harborwatch.model.TableChanges;
import harborwatch.model.TrackRows;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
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
 * @param origin the version in which it was first written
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
        ByteBuffer encodedTables,

        int origin,
        ByteBuffer entry) {
    /** A worker appends no more records than this before the first of them is committed. */
    public static final int MOST_IN_FLIGHT = 10;

    /** The version, epoch, sequences and log time come first, and then these {@link Sections}. */
    public static final int VERSION = 6;

    public static final int DEPENDENCIES = 1;
    public static final int ROWS = 2;
    public static final int RELEASED = 3;
    public static final int LINEAGE = 4;
    public static final int OBSERVATIONS = 5;
    public static final int REVISIONS = 6;
    public static final int LEDGER = 7;
    public static final int ORIGIN = 8;
    private static final int TABLES = 9;
    /** Earlier releases wrote it, and none has read it. */
    private static final int SUCCESSIONS = 10;

    private static final int SUMMARY_PIECE = Sections.FIRST_OPTIONAL;
    private static final int ELECTED_AT = Sections.FIRST_OPTIONAL + 1;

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
            Ledger ledger,
            TableChanges tables) {

        public ByteBuffer toEntry(ByteWriter scratch) {
            return toEntry(scratch, 0);
        }

        /** Composes the entry in {@code scratch}, whose earlier content is lost. */
        public ByteBuffer toEntry(ByteWriter scratch, long electedAt) {
            scratch.clear();
            writeHead(scratch, epoch, previous, sequence, logTime, dependencies);
            scratch.putSection(ROWS, body -> PackedRows.write(body, tracks));
            scratch.putSection(RELEASED, body -> body.putLongs(released, released.length));
            scratch.putSection(LINEAGE, lineage::write).putSection(OBSERVATIONS, observations);
            scratch.putSection(REVISIONS, revisions::write).putSection(LEDGER, ledger::write);
            scratch.putSection(TABLES, tables::write);

            scratch.putSection(SUMMARY_PIECE, summaryPiece);
            if (electedAt != 0) {
                scratch.putSection(ELECTED_AT, body -> body.putLong(electedAt));
            }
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
        if (OldRecords.isOldRecord(whole)) {
            whole = OldRecords.record(whole);
        }
        var in = new ByteReader(whole).expectVersion("a shard's record", VERSION);
        long epoch = in.getVarint();
        long sequence = in.getVarint();
        if (epoch != term || sequence != previous.sequence() + 1) {
            return null;
        }
        var position = new LogPosition(index, sequence + in.getVarint());
        long logTime = in.getLong();
        Sections sections = Sections.read("a shard's record", in, SUCCESSIONS);
        int origin = sections.has(ORIGIN) ? sections.reader(ORIGIN).getByte() : VERSION;
        ByteReader leaving = sections.reader(RELEASED);
        long[] released = new long[leaving.remaining() / Long.BYTES];
        leaving.getLongs(released, released.length);
        return new Commit(
                shard,
                previous.sequence(),
                position,
                epoch,
                logTime,
                ShardCounters.read(sections.reader(DEPENDENCIES)),
                PackedRows.take(sections.reader(ROWS), origin != FIRST_VERSION),
                released,
                sections.bytes(LINEAGE),
                sections.bytes(OBSERVATIONS),
                sections.bytes(REVISIONS),
                sections.bytes(SUMMARY_PIECE),
                sections.bytes(LEDGER),
                sections.bytes(TABLES),
                origin,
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

    /** An entry with only what streams and views read. It passes the same fence, and must never reach a log. */
    public ByteBuffer entryForReaders() {
        if (origin != VERSION) {
            return entry;
        }
        var out = new ByteWriter(1_024 + 32 * rows.size());
        writeHead(out, epoch, previous, position.sequence(), logTime, dependencies);
        out.putSection(ROWS, rows::writeForReaders);
        out.putSection(RELEASED, body -> body.putLongs(released, released.length));
        out.putSection(LINEAGE, encodedLineage)
                .putSection(ELECTED_AT, sections().bytes(ELECTED_AT));
        return out.putSection(
                        LEDGER, body -> Ledger.copyForReaders(new ByteReader(encodedLedger), released.length > 0, body))
                .view();
    }

    /** The cluster's time when its worker's replica was elected, or 0. Only an epoch's first records say, and none of 0.14.0's. */
    public long electedAt() {
        ByteReader stated = sections().reader(ELECTED_AT);
        return stated.remaining() > 0 ? stated.getLong() : 0;
    }

    private Sections sections() {
        var in = new ByteReader(entry).expectVersion("a shard's record", VERSION);
        in.getVarint();
        in.getVarint();
        in.getVarint();
        in.getLong();
        return Sections.read("a shard's record", in, SUCCESSIONS);
    }

    private static void writeHead(
            ByteWriter out, long epoch, long previous, long sequence, long logTime, ShardCounters dependencies) {
        out.putByte(VERSION).putVarint(epoch).putVarint(previous + 1);
        out.putVarint(sequence - previous - 1).putLong(logTime);
        out.putSection(DEPENDENCIES, dependencies::write);
    }

    /** Writes only the parts that one of the tables reads. */
    void writeFor(Summary.Kind table, ByteWriter out) {
        int entryLength =
                out.putVarint(shard).putLong(position.index()).putVarint(epoch).beginSection();
        writeHead(out, epoch, previous, position.sequence(), logTime, ShardCounters.ZERO);
        out.putSection(ORIGIN, body -> body.putByte(origin));
        out.putSection(RELEASED, body -> body.putLongs(released, released.length));
        if (table == Summary.Kind.TRAILS) {
            out.putSection(ROWS, rows::writeForReaders);
            out.putSection(LINEAGE, encodedLineage).putSection(REVISIONS, encodedRevisions);
        } else {
            out.putSection(ROWS, rows::write);
        }
        out.endSection(entryLength);
    }

    /** A bound on what {@link #writeFor} writes. */
    int mostBytesForATable() {
        int unread = observations.remaining() + summaryPiece.remaining() + encodedLedger.remaining();
        return 64 + Math.max(0, entry.remaining() - unread);
    }

    /** Takes what {@link #writeFor} wrote. It lasts while those bytes do. */
    static Commit read(ByteReader in) {
        int shard = in.getVarintAsInt();
        long index = in.getLong();
        long epoch = in.getVarint();
        ByteBuffer entry = in.take(in.getInt());
        return Objects.requireNonNull(
                accept(shard, new LogPosition(index - 1, previousOf(entry)), index, epoch, entry));
    }

    /** True if a release before 0.5.0 wrote the record. */
    public boolean isOld() {
        return origin == FIRST_VERSION;
    }

    /** True if a release before 0.7.0 wrote the record. */
    public boolean isBefore070() {
        return origin < 4;
    }

    /** False if 0.8.0 or an earlier release wrote the record. */
    public boolean isCurrent() {
        return origin >= 5;
    }

    /** Whether its ledger lists the tracks that it takes over. */
    public boolean listsArrivals() {
        return origin >= 6;
    }

    public boolean hasTables() {
        return encodedTables.hasRemaining();
    }

    public TableChanges tables() {
        return TableChanges.read(new ByteReader(encodedTables));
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

    /** The tracks that it takes over. */
    public List<Arrival> arrivals() {
        return Ledger.readArrivals(new ByteReader(encodedLedger));
    }

    /** For readers, who have no use for the saved ids. Those are nearly all of a ledger. */
    public Ledger ledgerWithoutIds() {
        return Ledger.read(new ByteReader(encodedLedger), _ -> new IdSet());
    }
}
