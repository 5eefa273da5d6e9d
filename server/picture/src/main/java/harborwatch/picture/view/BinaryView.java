package harborwatch.picture.view;

import com.google.common.base.Strings;
import com.google.common.geometry.S2Cell;
import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2LatLng;
import harborwatch.model.ByteWriter;
import harborwatch.model.Condition;
import harborwatch.model.Degrees;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Name;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.picture.view.Tombstones.Tombstone;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A view in about 14 bytes for each changed track. The layout is in docs/picture.md. */
final class BinaryView implements ViewFormat {
    /** A short record has only these low bits of the version. */
    static final int SHORT_VERSION_BITS = 8;

    private static final int VERSION = 1;
    private static final int LIVE_TILE = 1;
    private static final int PLOT_TILE = 2;
    private static final int GONE = 3;
    private static final int UNCONFIRMED_TILE = 4;
    private static final int LEFT = 0;
    private static final int ENDED = 1;
    private static final int MERGED = 2;
    private static final int HAS_ALTITUDE = 4;
    private static final int IN_DISTRESS = 8;
    private static final int SHOWN_FLAGS = TrackRows.FLAG_IDENTITY_CONFLICT | TrackRows.FLAG_COASTING;
    private static final float VELOCITY_STEPS_PER_MPS = 20;
    private static final double ERROR_STEPS_PER_LOG = 16 / Math.log(2);

    private final ByteWriter out = new ByteWriter();

    @Override
    public void track(Entry entry, boolean full, long now) {
        TrackRows rows = entry.tile.rows;
        int row = entry.slot;
        out.putVarint(1 + 2L * row + (full ? 1 : 0));
        if (full) {
            introduce(entry);
        }
        out.putByte((int) rows.version(row)).putSignedVarint(now - rows.time(row));
        out.putInt(withinTile(rows.latE7(row)) | withinTile(rows.lonE7(row)) << Short.SIZE);
        out.putSignedVarint(Math.round(rows.eastMps(row) * VELOCITY_STEPS_PER_MPS));
        out.putSignedVarint(Math.round(rows.northMps(row) * VELOCITY_STEPS_PER_MPS));
        out.putByte(Math.clamp(Math.round(Math.log(rows.errM(row) * 4) * ERROR_STEPS_PER_LOG), 0, 255));
        boolean hasAltitude = Float.isFinite(rows.altM(row));
        int distress = Condition.emergency(rows.condition(row)) == Emergency.NONE ? 0 : IN_DISTRESS;
        out.putByte((rows.flags(row) & SHOWN_FLAGS) | distress | (hasAltitude ? HAS_ALTITUDE : 0));
        if (hasAltitude) {
            out.putSignedVarint(Math.round(rows.altM(row)));
        }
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
        Name name = entry.name;
        out.putLong(entry.id).putVarint(entry.version() >>> SHORT_VERSION_BITS).putVarint(entry.shard);
        out.putByte(rows.kind(entry.slot).code());
        out.putString(Strings.nullToEmpty(Identity.text(rows.identity(entry.slot), rows.identityText(entry.slot))));
        out.putString(name == null ? "" : Strings.nullToEmpty(name.name()));
        out.putString(name == null ? "" : Strings.nullToEmpty(name.callsign()));
    }

    private void writeArea(StaleArea area) {
        out.putVarint(area.shard());
        var cell = new S2Cell(new S2CellId(area.cell()));
        for (int corner = 0; corner < 4; corner++) {
            var at = new S2LatLng(cell.getVertex(corner));
            out.putInt(Degrees.toE7(at.latDegrees())).putInt(Degrees.toE7(at.lngDegrees()));
        }
    }

    private static int withinTile(int degreesE7) {
        return (degreesE7 >> (Tile.SIZE_BITS - Short.SIZE)) & 0xffff;
    }

    @Override
    public byte[] take() {
        byte[] bytes = out.toBytes();
        out.clear();
        return bytes;
    }
}
