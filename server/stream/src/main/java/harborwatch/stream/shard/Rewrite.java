package harborwatch.stream.shard;

import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** One record's worth of changes to committed tracks, made before a tracker is restored from them. */
record Rewrite(TrackRows rows, LongArrayList released) {
    private static final int TRACKS_PER_RECORD = 50_000;

    /** Releases the tracks in {@code givenUp}, and gives each of the others a new version. */
    static List<Rewrite> of(TrackRows tracks, LongSet givenUp, long versionStep, UnaryOperator<Status> newStatus) {
        var rewrites = new ArrayList<Rewrite>();
        for (int row = 0; row < tracks.size(); row++) {
            if (row % TRACKS_PER_RECORD == 0) {
                rewrites.add(new Rewrite(new TrackRows(), new LongArrayList()));
            }
            Rewrite rewrite = rewrites.getLast();
            if (givenUp.contains(tracks.id(row))) {
                rewrite.released.add(tracks.id(row));
            } else {
                rewrite.rows.setHead(
                        rewrite.rows.add(tracks, row),
                        tracks.version(row) + versionStep,
                        newStatus.apply(tracks.status(row)),
                        tracks.kind(row),
                        tracks.flags(row));
            }
        }
        return rewrites;
    }
}
