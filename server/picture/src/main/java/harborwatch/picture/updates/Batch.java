package harborwatch.picture.updates;

import harborwatch.model.Lineage;
import harborwatch.model.TrackRows;
import harborwatch.model.UpdateFrame.Updates;
import harborwatch.stream.commit.Commit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a stream gives next. As a rule that is a whole commit, which is encoded once for all streams.
 *
 * @param instead what this stream alone gives in its place
 */
record Batch(Commit commit, @Nullable Updates instead) {
    private static final int LEFT_OUT = -1;

    static Batch whole(Commit commit) {
        return new Batch(commit, null);
    }

    /** Some of its rows, each with its reports. */
    static Batch part(Commit commit, long epoch, IntPredicate hasRow) {
        TrackRows source = commit.tracks();
        var rows = new TrackRows();
        int[] places = new int[source.size()];
        for (int row = 0; row < places.length; row++) {
            places[row] = hasRow.test(row) ? rows.add(source, row) : LEFT_OUT;
        }
        Lineage reports = commit.lineage();
        var lineage = new Lineage();
        for (int entry = 0; entry < reports.size(); entry++) {
            if (places[reports.trackRow(entry)] != LEFT_OUT) {
                lineage.add(places[reports.trackRow(entry)], reports.sensor(entry), reports.seq(entry));
            }
        }
        return new Batch(commit, new Updates(commit.shard(), epoch, rows, lineage, commit.epoch()));
    }

    boolean isEmpty() {
        return (instead == null ? commit.rows().size() : instead.tracks().size()) == 0;
    }
}
