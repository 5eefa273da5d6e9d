package harborwatch.model;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Observations, each with the track that it was applied to. */
public record TrackedObservations(Observations rows, LongArrayList tracks) {
    /** The observation was forwarded to another shard, which applies it. */
    public static final long NO_TRACK = 0;

    public TrackedObservations() {
        this(new Observations(), new LongArrayList());
    }

    public int size() {
        return rows.size();
    }

    public long track(int row) {
        return tracks.getLong(row);
    }

    public void add(Observations source, int row, long track) {
        rows.add(source, row);
        tracks.add(track);
    }

    public void add(TrackedObservations source, int row) {
        add(source.rows, row, source.track(row));
    }

    /** Adds the rows {@code [from, to)}. */
    public void addAll(TrackedObservations source, int from, int to) {
        rows.addAll(source.rows, from, to);
        tracks.addElements(tracks.size(), source.tracks.elements(), from, to - from);
    }

    /** Copies of some rows, in their order. */
    public TrackedObservations pick(int[] some) {
        long[] picked = new long[some.length];
        Arrays.setAll(picked, row -> track(some[row]));
        return new TrackedObservations(rows.pick(some), LongArrayList.wrap(picked));
    }

    public void clear() {
        rows.clear();
        tracks.clear();
    }

    public void write(ByteWriter out) {
        ObservationCodec.write(out, rows);
        out.putLongs(tracks.elements(), size());
    }

    public static TrackedObservations read(ByteReader in) {
        Observations rows = ObservationCodec.read(in);
        long[] tracks = new long[rows.size()];
        in.getLongs(tracks, tracks.length);
        return new TrackedObservations(rows, LongArrayList.wrap(tracks));
    }
}
