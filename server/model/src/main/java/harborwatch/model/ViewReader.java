package harborwatch.model;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Follows one binary view, as the map page does. The layout is in docs/formats.md. */
public final class ViewReader {
    private static final int TILE_SIZE_BITS = 19;
    private static final int GONE = 3;
    private static final int UNCONFIRMED_TILE = 4;
    private static final int OVERLOAD = 5;
    private static final int IN_DISTRESS = 8;

    /** A track on the screen. It changes in place as frames are read. */
    public static final class Track {
        public long id;
        public long version;
        public int shard;
        public boolean isPlot;
        public Kind kind = Kind.UNKNOWN;
        public String identity = "";
        public String name = "";
        public String callsign = "";
        public long time;
        public int latE7;
        public int lonE7;
        public float eastMps;
        public float northMps;
        public float errM;
        public float altM;
        /** Of {@link TrackRows}: identity conflict, coasting and unconfirmed. They are not the frame's own byte. */
        public int flags;

        public boolean inDistress;
    }

    /** What a frame says besides its tracks. Each stale area is a shard and four corners of latitude, longitude. */
    public record Frame(boolean hasPicture, long logTime, List<Integer> staleShards, List<int[]> staleAreas) {}

    private record Tile(int section, int y, int x) {}

    private final Long2ObjectOpenHashMap<Track> tracks = new Long2ObjectOpenHashMap<>();
    private final Map<Tile, List<Track>> slots = new HashMap<>();
    private List<int[]> overloadedAreas = List.of();

    public Collection<Track> tracks() {
        return tracks.values();
    }

    /** Each is 1 if it is thinned or 2 if it is closed, and four corners of latitude, longitude. */
    public List<int[]> overloadedAreas() {
        return overloadedAreas;
    }

    public boolean has(long id) {
        return tracks.containsKey(id);
    }

    /** Reads the bytes that follow a frame's length, and reports each track that it changes. */
    public Frame read(ByteBuffer body, Consumer<Track> onChange) {
        var in = new ByteReader(body).expectVersion("a view's frame", 1);
        var frame = new Frame(in.getByte() != 0, in.getLong(), new ArrayList<>(), new ArrayList<>());
        long now = in.getLong();
        for (int left = in.getCount(); left > 0; left--) {
            frame.staleShards().add(in.getVarintAsInt());
            in.getLong();
        }
        frame.staleAreas().addAll(readAreas(in));
        while (in.remaining() > 0) {
            int section = in.getByte();
            if (section == GONE) {
                tracks.remove(in.getLong());
                in.take(in.getByte() == 2 ? Long.BYTES : 0);
            } else if (section == OVERLOAD) {
                overloadedAreas = readAreas(in);
            } else {
                readTile(in, new Tile(section, (int) in.getSignedVarint(), (int) in.getSignedVarint()), now, onChange);
            }
        }
        return frame;
    }

    private static List<int[]> readAreas(ByteReader in) {
        var areas = new ArrayList<int[]>();
        for (int left = in.getCount(); left > 0; left--) {
            int[] area = new int[9];
            for (int i = 0; i < area.length; i++) {
                area[i] = i == 0 ? in.getVarintAsInt() : in.getInt();
            }
            areas.add(area);
        }
        return areas;
    }

    private void readTile(ByteReader in, Tile tile, long now, Consumer<Track> onChange) {
        List<Track> bound = slots.computeIfAbsent(tile, _ -> new ArrayList<>());
        for (int head = in.getVarintAsInt() - 1; head >= 0; head = in.getVarintAsInt() - 1) {
            int slot = head >> 1;
            if ((head & 1) != 0) {
                Track introduced = readIntroduction(in);
                while (bound.size() <= slot) {
                    bound.add(new Track());
                }
                bound.set(slot, introduced);
            }
            Track track = bound.get(slot);
            readMotion(in, track, tile, now);
            onChange.accept(track);
        }
    }

    private Track readIntroduction(ByteReader in) {
        long id = in.getLong();
        Track track = tracks.computeIfAbsent(id, _ -> new Track());
        track.id = id;
        track.version = in.getVarint() << Byte.SIZE;
        track.shard = in.getVarintAsInt();
        track.kind = Kind.of(in.getByte());
        track.identity = in.getString();
        track.name = in.getString();
        track.callsign = in.getString();
        return track;
    }

    private static void readMotion(ByteReader in, Track track, Tile tile, long now) {
        track.isPlot = tile.section() == 2;
        track.version = (track.version & ~0xffL) | in.getByte();
        track.time = now - in.getSignedVarint();
        int position = in.getInt();
        track.latE7 = (tile.y() << TILE_SIZE_BITS) + (position & 0xffff) * 8;
        track.lonE7 = (tile.x() << TILE_SIZE_BITS) + (position >>> Short.SIZE) * 8;
        track.eastMps = in.getSignedVarint() * 0.05f;
        track.northMps = in.getSignedVarint() * 0.05f;
        track.errM = (float) Math.pow(2, in.getByte() / 16.0) / 4;
        int flags = in.getByte();
        track.flags = (flags & 3) | (tile.section() == UNCONFIRMED_TILE ? TrackRows.FLAG_UNCONFIRMED : 0);
        track.inDistress = (flags & IN_DISTRESS) != 0;
        track.altM = (flags & 4) != 0 ? (float) in.getSignedVarint() : Float.NaN;
    }
}
