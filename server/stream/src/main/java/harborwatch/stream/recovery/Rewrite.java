package harborwatch.stream.recovery;

import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.stream.commit.IdSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** One record's worth of changes to committed tracks and ids, made before a tracker is restored from them. */
public record Rewrite(TrackRows rows, LongArrayList released, IdSet savedIds, boolean renumbers) {
    private static final int TRACKS_PER_RECORD = 50_000;

    /** Releases the tracks in {@code givenUp}, and gives each of the others a new version. */
    public static List<Rewrite> of(
            TrackRows tracks, LongSet givenUp, long versionStep, UnaryOperator<Status> newStatus) {
        var rewrites = new ArrayList<Rewrite>();
        for (int row = 0; row < tracks.size(); row++) {
            if (row % TRACKS_PER_RECORD == 0) {
                rewrites.add(empty());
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

    /** Learns of ids that another shard has saved. */
    static List<Rewrite> of(IdSet savedIds) {
        return savedIds.inPieces().stream()
                .map(piece -> new Rewrite(new TrackRows(), new LongArrayList(), piece, false))
                .toList();
    }

    /** The same, with new ids for the tracks. See {@code Repair}. */
    Rewrite renumbering() {
        return new Rewrite(rows, released, savedIds, true);
    }

    private static Rewrite empty() {
        return new Rewrite(new TrackRows(), new LongArrayList(), new IdSet(), false);
    }
}
