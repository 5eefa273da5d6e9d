package harborwatch.picture.follow;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeSet;
import harborwatch.model.Bbox;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.TrackRows;
import harborwatch.stream.shard.ShardSnapshot;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A part of the picture: squares of about 0.1 degrees, and some tracks wherever they go.
 *
 * @param squares numbered row by row, from the south-west
 */
public record Area(ImmutableRangeSet<Integer> squares, Set<Long> tracks) {
    private static final int SQUARE_BITS = 20;
    private static final int FIRST_ROW = Bbox.WORLD.southE7() >> SQUARE_BITS;
    private static final int FIRST_COLUMN = Bbox.WORLD.westE7() >> SQUARE_BITS;
    private static final int COLUMNS = (Bbox.WORLD.eastE7() >> SQUARE_BITS) - FIRST_COLUMN + 1;

    public static final Area NOTHING = ofTracks(Set.of());
    public static final Area WORLD = around(Bbox.WORLD);

    /** Tells quickly whether a row is in an area. It takes up to 700 kB. */
    public static final class Lookup {
        private final BitSet squares = new BitSet();
        private final LongOpenHashSet tracks;
        private final boolean isWorld;
        private final int first;

        private Lookup(Area area) {
            tracks = new LongOpenHashSet(area.tracks);
            isWorld = area.covers(WORLD);
            first = area.squares.isEmpty() ? 0 : area.squares.span().lowerEndpoint();
            if (!isWorld) {
                area.squares
                        .asDescendingSetOfRanges()
                        .forEach(run -> squares.set(run.lowerEndpoint() - first, run.upperEndpoint() - first));
            }
        }

        public boolean has(TrackRows rows, int row) {
            return hasPlace(rows.latE7(row), rows.lonE7(row)) || hasTrack(rows.id(row));
        }

        public boolean hasPlace(int latE7, int lonE7) {
            // A square before the first becomes one far beyond the last.
            return isWorld || squares.get((squareAt(latE7, lonE7) - first) & Integer.MAX_VALUE);
        }

        public boolean hasTrack(long id) {
            return !tracks.isEmpty() && tracks.contains(id);
        }
    }

    public static Area around(Bbox box) {
        var squares = TreeRangeSet.<Integer>create();
        for (int row = box.southE7() >> SQUARE_BITS; row <= box.northE7() >> SQUARE_BITS; row++) {
            int latE7 = row << SQUARE_BITS;
            if (box.crossesAntimeridian()) {
                squares.add(run(latE7, box.westE7(), Bbox.WORLD.eastE7()));
                squares.add(run(latE7, Bbox.WORLD.westE7(), box.eastE7()));
            } else {
                squares.add(run(latE7, box.westE7(), box.eastE7()));
            }
        }
        return new Area(ImmutableRangeSet.copyOf(squares), Set.of());
    }

    public static Area ofTracks(Set<Long> tracks) {
        return new Area(ImmutableRangeSet.of(), Set.copyOf(tracks));
    }

    public static Area union(Collection<Area> areas) {
        RangeSet<Integer> squares = TreeRangeSet.create();
        var tracks = new HashSet<Long>();
        for (Area area : areas) {
            squares.addAll(area.squares);
            tracks.addAll(area.tracks);
        }
        return new Area(ImmutableRangeSet.copyOf(squares), tracks);
    }

    public Area with(Area other) {
        return union(List.of(this, other));
    }

    public Area without(Area other) {
        return new Area(squares.difference(other.squares), Set.copyOf(Sets.difference(tracks, other.tracks)));
    }

    public Area within(Area other) {
        return without(without(other));
    }

    public boolean covers(Area other) {
        return squares.enclosesAll(other.squares) && tracks.containsAll(other.tracks);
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

    void write(ByteWriter out) {
        out.putVarint(squares.asRanges().size());
        squares.asRanges().forEach(run -> out.putVarint(run.lowerEndpoint()).putVarint(run.upperEndpoint()));
        out.putVarint(tracks.size());
        tracks.forEach(out::putLong);
    }

    static Area read(ByteReader in) {
        var squares = ImmutableRangeSet.<Integer>builder();
        for (int left = in.getCount(); left > 0; left--) {
            squares.add(Range.closedOpen(in.getVarintAsInt(), in.getVarintAsInt()));
        }
        var tracks = new HashSet<Long>();
        for (int left = in.getCount(); left > 0; left--) {
            tracks.add(in.getLong());
        }
        return new Area(squares.build(), tracks);
    }

    private static Range<Integer> run(int latE7, int westE7, int eastE7) {
        return Range.closedOpen(squareAt(latE7, westE7), squareAt(latE7, eastE7) + 1);
    }

    private static int squareAt(int latE7, int lonE7) {
        return ((latE7 >> SQUARE_BITS) - FIRST_ROW) * COLUMNS + (lonE7 >> SQUARE_BITS) - FIRST_COLUMN;
    }
}
