package harborwatch.picture.view;

import static harborwatch.model.JsonBytes.literal;

import harborwatch.model.Cells;
import harborwatch.model.JsonBytes;
import harborwatch.model.Status;
import harborwatch.model.UpdateJson;
import harborwatch.picture.view.Tombstones.Tombstone;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A view as JSON Lines. */
final class JsonView implements ViewFormat {
    private static final byte[] TRACK = literal("{\"track\":");
    private static final byte[] GONE = literal(",\"gone\":true");
    private static final byte[] INTO = literal(",\"into\":");
    private static final byte[] FRAME = literal("{\"frame\":");
    private static final byte[] STALE_SHARDS = literal(",\"stale_shards\":[");
    private static final byte[] OVERLOAD = literal(",\"overload\":[");
    private static final byte[] THINNED = literal("{\"state\":\"thinned\",\"corners\":[");
    private static final byte[] CLOSED = literal("{\"state\":\"closed\",\"corners\":[");
    private static final byte[] END = literal("}\n");

    private final TileTable table;
    private final JsonBytes out = new JsonBytes();
    private @Nullable List<OverloadedArea> overloaded;

    JsonView(TileTable table) {
        this.table = table;
    }

    @Override
    public void track(Tile tile, int slot, boolean full, long now) {
        Entry entry = tile.entry(slot);
        UpdateJson.openObject(
                out, tile.rows, slot, entry.shard, entry.epoch, table.nameOf(entry.tile.rows, entry.slot));
        out.put(END);
    }

    @Override
    public void openTile(Tile tile) {}

    @Override
    public void closeTile() {}

    @Override
    public void gone(long id, @Nullable Tombstone tombstone) {
        out.put(TRACK).putId(id).put(GONE);
        if (tombstone != null && tombstone.status() == Status.MERGED) {
            out.put(INTO).putId(tombstone.survivor());
        }
        out.put(END);
    }

    @Override
    public void overload(List<OverloadedArea> areas) {
        overloaded = areas;
    }

    @Override
    public void copy(byte[] spelled, int from, int to) {
        out.put(spelled, from, to - from);
    }

    @Override
    public int size() {
        return out.size();
    }

    @Override
    public byte[] take() {
        return out.take();
    }

    @Override
    public void enclose(List<byte[]> pieces, Header header) {
        out.put(FRAME).putNumber(header.logTime());
        List<StaleShard> stale = header.staleShards();
        if (!stale.isEmpty()) {
            out.put(STALE_SHARDS);
            for (int i = 0; i < stale.size(); i++) {
                out.putNumber(stale.get(i).shard()).put(i + 1 < stale.size() ? ',' : ']');
            }
        }
        if (overloaded != null) {
            writeOverload(overloaded);
            overloaded = null;
        }
        pieces.add(out.put(END).take());
    }

    private void writeOverload(List<OverloadedArea> areas) {
        out.put(OVERLOAD);
        for (int i = 0; i < areas.size(); i++) {
            (i == 0 ? out : out.put(',')).put(areas.get(i).isClosed() ? CLOSED : THINNED);
            int[] corners = Cells.cornersE7(areas.get(i).cell());
            for (int at = 0; at < corners.length; at += 2) {
                out.put('[')
                        .putFixed(corners[at + 1], 7)
                        .put(',')
                        .putFixed(corners[at], 7)
                        .put(']');
                out.put(at + 2 < corners.length ? ',' : ']');
            }
            out.put('}');
        }
        out.put(']');
    }
}
