package harborwatch.picture.view;

import com.google.common.base.Strings;
import harborwatch.model.ByteWriter;
import harborwatch.model.Cells;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Name;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.picture.view.Tombstones.Tombstone;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A view in about 14 bytes for each changed track. The layout is in docs/formats.md. */
final class BinaryView implements ViewFormat {
    /** A short record has only these low bits of the version. */
    static final int SHORT_VERSION_BITS = 8;

    private static final int VERSION = 1;
    private static final int LIVE_TILE = 1;
    private static final int PLOT_TILE = 2;
    private static final int GONE = 3;
    private static final int OVERLOAD = 5;
    private static final int UNCONFIRMED_TILE = 4;
    private static final int LONGEST_SHORT_RECORD = 7 + 4 * ByteWriter.MAX_VARINT_BYTES;
    private static final int LEFT = 0;
    private static final int ENDED = 1;
    private static final int MERGED = 2;
    private static final int HAS_ALTITUDE = 4;
    private static final int IN_DISTRESS = 8;
    static final int SHOWN_FLAGS = TrackRows.FLAG_IDENTITY_CONFLICT | TrackRows.FLAG_COASTING;
    private static final float VELOCITY_STEPS_PER_MPS = 20;
    private static final int ERROR_STEPS_PER_DOUBLING = 16;
    private static final int MANTISSA_BITS = Float.PRECISION - 1;
    private static final int TABLE_BITS = 8;
    /** By the first bits of a mantissa. */
    private static final int[] ERROR_STEPS = IntStream.range(0, 1 << TABLE_BITS)
            .map(bits -> (int)
                    Math.round(ERROR_STEPS_PER_DOUBLING * Math.log(1 + (bits + 0.5) / (1 << TABLE_BITS)) / Math.log(2)))
            .toArray();

    private final TileTable table;
    private final ByteWriter out = new ByteWriter();

    BinaryView(TileTable table) {
        this.table = table;
    }

    @Override
    public void track(Tile tile, int row, boolean full, long now) {
        TrackRows rows = tile.rows;
        out.putVarint(1 + 2L * row + (full ? 1 : 0));
        if (full) {
            introduce(tile.entry(row));
        }
        byte[] into = out.room(LONGEST_SHORT_RECORD);
        int at = out.size();
        into[at++] = (byte) rows.version(row);
        at = putSigned(into, at, now - rows.time(row));
        at = putWithinTile(into, putWithinTile(into, at, rows.latE7(row)), rows.lonE7(row));
        at = putSigned(into, at, Math.round(rows.eastMps(row) * VELOCITY_STEPS_PER_MPS));
        at = putSigned(into, at, Math.round(rows.northMps(row) * VELOCITY_STEPS_PER_MPS));
        into[at++] = (byte) errorStep(rows.errM(row));
        boolean hasAltitude = Float.isFinite(rows.altM(row));
        int distress = Condition.emergency(rows.condition(row)) == Emergency.NONE ? 0 : IN_DISTRESS;
        into[at++] = (byte) ((rows.flags(row) & SHOWN_FLAGS) | distress | (hasAltitude ? HAS_ALTITUDE : 0));
        out.extendTo(hasAltitude ? putSigned(into, at, Math.round(rows.altM(row))) : at);
    }

    @Override
    public void openTile(Tile tile) {
        out.putByte(
                switch (tile.layer()) {
                    case LIVE -> LIVE_TILE;
                    case UNCONFIRMED -> UNCONFIRMED_TILE;
                    case PLOTS -> PLOT_TILE;
                });
        out.putSignedVarint(tile.y()).putSignedVarint(tile.x());
    }

    @Override
    public void closeTile() {
        out.putByte(0);
    }

    @Override
    public void gone(long id, @Nullable Tombstone tombstone) {
        out.putByte(GONE).putLong(id);
        if (tombstone != null && tombstone.status() == Status.MERGED) {
            out.putByte(MERGED).putLong(tombstone.survivor());
        } else {
            out.putByte(tombstone != null && tombstone.status() == Status.ENDED ? ENDED : LEFT);
        }
    }

    @Override
    public void overload(List<OverloadedArea> areas) {
        out.putByte(OVERLOAD).putVarint(areas.size());
        for (OverloadedArea area : areas) {
            out.putByte(area.isClosed() ? 2 : 1);
            Arrays.stream(Cells.cornersE7(area.cell())).forEach(out::putInt);
        }
    }

    @Override
    public void copy(byte[] spelled, int from, int to) {
        out.putBytes(spelled, from, to - from);
    }

    @Override
    public int size() {
        return out.size();
    }

    @Override
    public void enclose(List<byte[]> pieces, Header header) {
        if (size() > 0) {
            pieces.add(take());
        }
        out.putInt(0).putByte(VERSION).putByte(header.state().ordinal());
        out.putLong(header.logTime()).putLong(header.now());
        out.putVarint(header.staleShards().size());
        header.staleShards().forEach(stale -> out.putVarint(stale.shard()).putLong(stale.logTime()));
        out.putVarint(header.staleAreas().size());
        header.staleAreas().forEach(this::writeArea);
        int length = out.size() - Integer.BYTES;
        for (byte[] piece : pieces) {
            length += piece.length;
        }
        out.view().putInt(0, Integer.reverseBytes(length));
        pieces.addFirst(take());
    }

    private void introduce(Entry entry) {
        TrackRows rows = entry.tile.rows;
        Name name = table.nameOf(entry.tile.rows, entry.slot);
        out.putLong(entry.id).putVarint(entry.version() >>> SHORT_VERSION_BITS).putVarint(entry.shard);
        out.putByte(rows.kind(entry.slot).code());
        out.putString(Strings.nullToEmpty(Identity.text(rows.identity(entry.slot), rows.identityText(entry.slot))));
        out.putString(name == null ? "" : Strings.nullToEmpty(name.name()));
        out.putString(name == null ? "" : Strings.nullToEmpty(name.callsign()));
    }

    private void writeArea(StaleArea area) {
        out.putVarint(area.shard());
        Arrays.stream(Cells.cornersE7(area.cell())).forEach(out::putInt);
    }

    private static int errorStep(float errM) {
        int mantissa = Float.floatToRawIntBits(errM) >> (MANTISSA_BITS - TABLE_BITS) & (ERROR_STEPS.length - 1);
        return Math.clamp(ERROR_STEPS_PER_DOUBLING * Math.getExponent(errM * 4) + ERROR_STEPS[mantissa], 0, 255);
    }

    private static int putSigned(byte[] into, int at, long value) {
        return ByteWriter.putVarint(into, at, ByteWriter.zigzag(value));
    }

    private static int putWithinTile(byte[] into, int at, int degreesE7) {
        into[at] = (byte) (degreesE7 >> (Tile.SIZE_BITS - Short.SIZE));
        into[at + 1] = (byte) (degreesE7 >> (Tile.SIZE_BITS - Byte.SIZE));
        return at + Short.BYTES;
    }

    @Override
    public byte[] take() {
        byte[] bytes = out.toBytes();
        out.clear();
        return bytes;
    }
}
