package harborwatch.model;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;

/**
 * A row of one of a shard's {@link Tables}. It is always with the shard that owns its anchor, or on its way there. Immutable by
 * agreement.
 *
 * @param track the track that it is anchored to, or 0
 * @param leaf the S2 leaf cell that it is anchored to, or 0
 * @param shard the shard that it is anchored to, whatever cells that has, or {@link #NO_SHARD}
 * @param payload which only the table's keeper and its readers understand
 */
public record TableRow(Key key, long track, long leaf, int shard, byte[] payload) {
    public static final int NO_SHARD = -1;

    /** Its {@code part} is 0 where one number is enough. */
    public record Key(int table, long id, long part) implements Comparable<Key> {
        /** Keeps the rows with one id together. */
        public static final Comparator<Key> BY_ID =
                Comparator.comparingLong(Key::id).thenComparing(Comparator.naturalOrder());

        @Override
        public int compareTo(Key other) {
            return table != other.table
                    ? Integer.compare(table, other.table)
                    : id != other.id ? Long.compare(id, other.id) : Long.compare(part, other.part);
        }

        // A record's own go through method handles, and would leave ids that differ only in their high bits in one
        // bucket.
        @Override
        public boolean equals(Object other) {
            return other instanceof Key it && id == it.id && part == it.part && table == it.table;
        }

        @Override
        public int hashCode() {
            return (int) HashCommon.murmurHash3(HashCommon.murmurHash3(id + table) + part);
        }

        void write(ByteWriter out) {
            out.putVarint(table).putVarint(id).putVarint(part);
        }

        static Key read(ByteReader in) {
            return new Key(in.getVarintAsInt(), in.getVarint(), in.getVarint());
        }
    }

    public TableRow {
        if ((track == 0 ? 0 : 1) + (leaf == 0 ? 0 : 1) + (shard < 0 ? 0 : 1) != 1) {
            throw new IllegalArgumentException(
                    "a row needs one anchor, but has track %d, cell %d and shard %d".formatted(track, leaf, shard));
        }
    }

    public static TableRow onTrack(Key key, long track, byte[] payload) {
        return new TableRow(key, track, 0, NO_SHARD, payload);
    }

    public static TableRow inCell(Key key, long leaf, byte[] payload) {
        return new TableRow(key, 0, leaf, NO_SHARD, payload);
    }

    public static TableRow onShard(Key key, int shard, byte[] payload) {
        return new TableRow(key, 0, 0, shard, payload);
    }

    public boolean isInCell() {
        return leaf != 0;
    }

    public boolean isOnTrack() {
        return track != 0;
    }

    /** About what it takes in a record. */
    public int bytes() {
        return payload.length + 4 * Long.BYTES;
    }

    public TableRow with(byte[] newPayload) {
        return new TableRow(key, track, leaf, shard, newPayload);
    }

    public static void write(ByteWriter out, Collection<TableRow> rows) {
        for (TableRow row : rows) {
            row.key.write(out);
            out.putVarint(row.track)
                    .putVarint(row.leaf)
                    .putVarint(row.shard + 1)
                    .putBlob(row.payload);
        }
    }

    /** Takes the rest of the input. */
    public static List<TableRow> read(ByteReader in) {
        var rows = new ArrayList<TableRow>();
        while (in.remaining() > 0) {
            rows.add(new TableRow(Key.read(in), in.getVarint(), in.getVarint(), in.getVarintAsInt() - 1, in.getBlob()));
        }
        return rows;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof TableRow row
                && key.equals(row.key)
                && track == row.track
                && leaf == row.leaf
                && shard == row.shard
                && Arrays.equals(payload, row.payload);
    }

    @Override
    public int hashCode() {
        return Objects.hash(key, track, leaf, shard, Arrays.hashCode(payload));
    }

    @Override
    public String toString() {
        String anchor = isOnTrack()
                ? "on track %x".formatted(track)
                : isInCell() ? "in cell %x".formatted(leaf) : "on shard " + shard;
        return "%s %s: %s".formatted(key, anchor, HexFormat.of().formatHex(payload));
    }
}
