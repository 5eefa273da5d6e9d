package harborwatch.picture.updates;

import harborwatch.model.Lineage;
import harborwatch.model.TrackRows;
import harborwatch.model.UpdateFrame.Updates;
import harborwatch.stream.commit.Commit;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a stream gives next. As a rule that is a whole commit, which is encoded once for all streams.
 *
 * @param instead what this stream alone gives in its place
 */
record Batch(Commit commit, @Nullable Updates instead) {
    static Batch whole(Commit commit) {
        return new Batch(commit, null);
    }

    /** Some of its rows, each with its reports. */
    static Batch part(Commit commit, long epoch, IntPredicate hasRow) {
        var part = new Gathering();
        part.add(commit, hasRow);
        return new Batch(commit, new Updates(commit.shard(), epoch, part.rows, part.lineage));
    }

    /** Of one shard's commits, only each track's last version, with the reports of all its versions. */
    static Batch newestOf(List<Commit> commits) {
        var all = new Gathering();
        commits.forEach(commit -> all.add(commit, _ -> true));
        Commit last = commits.getLast();
        return new Batch(last, new Updates(last.shard(), last.epoch(), all.rows, all.lineage));
    }

    boolean isEmpty() {
        return (instead == null ? commit.rows().size() : instead.tracks().size()) == 0;
    }

    private static final class Gathering {
        private static final int LEFT_OUT = -1;

        final TrackRows rows = new TrackRows();
        final Lineage lineage = new Lineage();
        private final Long2IntOpenHashMap rowsByTrack = new Long2IntOpenHashMap();

        void add(Commit commit, IntPredicate hasRow) {
            TrackRows source = commit.tracks();
            int[] places = new int[source.size()];
            for (int row = 0; row < places.length; row++) {
                places[row] = hasRow.test(row) ? put(source, row) : LEFT_OUT;
            }
            Lineage reports = commit.lineage();
            for (int entry = 0; entry < reports.size(); entry++) {
                if (places[reports.trackRow(entry)] != LEFT_OUT) {
                    lineage.add(places[reports.trackRow(entry)], reports.sensor(entry), reports.seq(entry));
                }
            }
        }

        private int put(TrackRows source, int row) {
            int place = rowsByTrack.getOrDefault(source.id(row), LEFT_OUT);
            if (place == LEFT_OUT) {
                place = rows.add(source, row);
                rowsByTrack.put(source.id(row), place);
            } else {
                rows.set(place, source, row);
            }
            return place;
        }
    }
}
