package harborwatch.picture.follow;

import com.google.common.collect.Sets;
import harborwatch.model.Bbox;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.TrackRows;
import harborwatch.stream.shard.ShardSnapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** A part of the picture: squares of about 0.1 degrees, and some tracks wherever they go. It is immutable. */
public final class Area {
    private static final int SQUARE_BITS = 20;
    private static final int FIRST_ROW = Bbox.WORLD.southE7() >> SQUARE_BITS;
    private static final int FIRST_COLUMN = Bbox.WORLD.westE7() >> SQUARE_BITS;
    private static final int COLUMNS = (Bbox.WORLD.eastE7() >> SQUARE_BITS) - FIRST_COLUMN + 1;

    public static final Area NOTHING = ofTracks(Set.of());
    public static final Area WORLD = around(Bbox.WORLD);

    private final Squares squares;
    private final Set<Long> tracks;

    /** Tells quickly whether a row is in an area. */
    public static final class Lookup {
        private final LongOpenHashSet tracks;
        private final boolean isWorld;
        private final int firstRow;
        private final int[][] edgesByRow;

        private Lookup(Area area) {
            tracks = new LongOpenHashSet(area.tracks);
            isWorld = area.covers(WORLD);
            firstRow = area.squares.firstRow();
            edgesByRow = new int[area.squares.endRow() - firstRow][];
            Arrays.setAll(edgesByRow, row -> area.squares.edgesOf(firstRow + row));
        }

        public boolean has(TrackRows rows, int row) {
            return hasPlace(rows.latE7(row), rows.lonE7(row)) || hasTrack(rows.id(row));
        }

        public boolean hasPlace(int latE7, int lonE7) {
            int row = rowOf(latE7) - firstRow;
            return isWorld || (row >= 0 && row < edgesByRow.length && Squares.has(edgesByRow[row], columnOf(lonE7)));
        }

        public boolean hasTrack(long id) {
            return !tracks.isEmpty() && tracks.contains(id);
        }
    }

    private Area(Squares squares, Set<Long> tracks) {
        this.squares = squares;
        this.tracks = Set.copyOf(tracks);
    }

    public static Area around(Bbox box) {
        return box.crossesAntimeridian()
                ? between(box, box.westE7(), Bbox.WORLD.eastE7()).with(between(box, Bbox.WORLD.westE7(), box.eastE7()))
                : between(box, box.westE7(), box.eastE7());
    }

    public static Area ofTracks(Set<Long> tracks) {
        return new Area(Squares.NONE, tracks);
    }

    /** By halves, so that a large result is not copied once for each part. */
    public static Area union(List<Area> areas) {
        if (areas.size() < 2) {
            return areas.isEmpty() ? NOTHING : areas.getFirst();
        }
        int half = areas.size() / 2;
        return union(areas.subList(0, half)).with(union(areas.subList(half, areas.size())));
    }

    public Set<Long> tracks() {
        return tracks;
    }

    public Area with(Area other) {
        return new Area(squares.combine(other.squares, (own, its) -> own || its), Sets.union(tracks, other.tracks));
    }

    public Area without(Area other) {
        return new Area(
                squares.combine(other.squares, (own, its) -> own && !its), Sets.difference(tracks, other.tracks));
    }

    public Area within(Area other) {
        return new Area(
                squares.combine(other.squares, (own, its) -> own && its), Sets.intersection(tracks, other.tracks));
    }

    public boolean covers(Area other) {
        return squares.covers(other.squares) && tracks.containsAll(other.tracks);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Area that && squares.equals(that.squares) && tracks.equals(that.tracks);
    }

    @Override
    public int hashCode() {
        return Objects.hash(squares, tracks);
    }

    public Lookup lookup() {
        return new Lookup(this);
    }

    /** Leaves out the tables, and the tracks elsewhere. Those in transit all stay, since they tell what has left the shard. */
    ShardSnapshot partOf(ShardSnapshot whole) {
        Lookup lookup = lookup();
        var part = new TrackRows();
        for (int row = 0; row < whole.tracks().size(); row++) {
            if (lookup.has(whole.tracks(), row)) {
                part.add(whole.tracks(), row);
            }
        }
        return new ShardSnapshot(
                whole.shard(),
                whole.position(),
                whole.epoch(),
                whole.logTime(),
                whole.dependencies(),
                part,
                whole.inTransit(),
                whole.received(),
                whole.ownership());
    }

    /** The squares are numbered row by row from the south-west, and go as runs of those numbers. */
    void write(ByteWriter out) {
        var bounds = new IntArrayList();
        for (int row = squares.firstRow(); row < squares.endRow(); row++) {
            for (int column : squares.edgesOf(row)) {
                int square = row * COLUMNS + column;
                if (!bounds.isEmpty() && bounds.topInt() == square) {
                    bounds.popInt();
                } else {
                    bounds.push(square);
                }
            }
        }
        out.putVarint(bounds.size() / 2);
        bounds.intStream().forEach(out::putVarint);
        out.putVarint(tracks.size());
        tracks.forEach(out::putLong);
    }

    static Area read(ByteReader in) {
        var parts = new ArrayList<Area>();
        for (int left = in.getCount(); left > 0; left--) {
            int first = in.getVarintAsInt();
            int last = in.getVarintAsInt() - 1;
            while (first <= last) {
                int row = first / COLUMNS;
                int east = Math.min(COLUMNS - 1, last - row * COLUMNS);
                parts.add(new Area(Squares.box(row, row, first % COLUMNS, east), Set.of()));
                first = (row + 1) * COLUMNS;
            }
        }
        var tracks = new HashSet<Long>();
        for (int left = in.getCount(); left > 0; left--) {
            tracks.add(in.getLong());
        }
        return union(parts).with(ofTracks(tracks));
    }

    private static Area between(Bbox box, int westE7, int eastE7) {
        return new Area(
                Squares.box(rowOf(box.southE7()), rowOf(box.northE7()), columnOf(westE7), columnOf(eastE7)), Set.of());
    }

    private static int rowOf(int latE7) {
        return (latE7 >> SQUARE_BITS) - FIRST_ROW;
    }

    private static int columnOf(int lonE7) {
        return (lonE7 >> SQUARE_BITS) - FIRST_COLUMN;
    }
}
