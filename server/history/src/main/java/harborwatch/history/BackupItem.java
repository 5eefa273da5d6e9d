package harborwatch.history;

import com.google.common.primitives.Longs;
import harborwatch.history.gaps.Period;
import harborwatch.history.observations.SegmentCopy;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Something that a backup copies, in parts of a few megabytes: a segment of observations, a shard's minute of trails,
 * or a table.
 *
 * @param id its kind and numbers, joined by hyphens. It is never used for anything else, and sorts by time within a kind.
 * @param version changes with its content
 * @param asOf the sequence that a replica must have reached to hold that version
 * @param span the times of a segment's observations, which releases before 0.7.0 did not list
 */
public record BackupItem(
        String id,
        String version,
        int parts,
        long asOf,
        @Nullable Period span) {
    public static final String OBSERVATIONS = "observations";
    public static final String TRAILS = "trails";
    public static final String TABLE = "table";

    /** Begins the version of a minute that is no longer open, or of anything else that never changes. */
    public static final String FINAL = "final";

    private static final String RESTORED_UNTIL = "-until";

    public BackupItem(String id, String version, int parts, long asOf) {
        this(id, version, parts, asOf, null);
    }

    public String kind() {
        return id.split("-", -1)[0];
    }

    /** Of a segment or a minute. */
    public long start() {
        return number(1);
    }

    public long shard() {
        return number(2);
    }

    public long segment() {
        return number(3);
    }

    /** If so, the next backup is likely to replace this version. */
    public boolean mayChange() {
        return kind().equals(OBSERVATIONS) ? !SegmentCopy.isWhole(version) : !version.startsWith(FINAL);
    }

    /** What a final minute took in its store, with its indexes. Else 0. */
    public long storedBytes() {
        return version.startsWith(FINAL)
                ? Objects.requireNonNullElse(Longs.tryParse(version.substring(FINAL.length())), 0L)
                : 0;
    }

    /** Tells the minute's shard when its restored tracks ended, which it does not know. As a new version, it is copied again. */
    BackupItem restoredUntil(long time) {
        return kind().equals(TRAILS) && Minute.of(start()) <= Minute.of(time) + 1
                ? new BackupItem(id, version + RESTORED_UNTIL + time, parts, asOf)
                : this;
    }

    Optional<Phase> endOfRestoredTracks() {
        return Optional.of(version.lastIndexOf(RESTORED_UNTIL))
                .filter(at -> at >= 0)
                .map(at -> Longs.tryParse(version.substring(at + RESTORED_UNTIL.length())))
                .map(Phase::endAfterBackup);
    }

    void write(ByteWriter out) {
        out.putString(id).putString(version).putVarint(parts).putVarint(asOf);
        Period.write(out, Stream.ofNullable(span).toList());
    }

    static BackupItem read(ByteReader in) {
        var item = new BackupItem(in.getString(), in.getString(), in.getVarintAsInt(), in.getVarint());
        List<Period> span = Period.read(in);
        return span.isEmpty() ? item : new BackupItem(item.id, item.version, item.parts, item.asOf, span.getFirst());
    }

    private long number(int place) {
        return Long.parseLong(id.split("-", -1)[place]);
    }
}
