package harborwatch.api.standards;

import harborwatch.model.TrackRows;
import harborwatch.picture.view.TrackList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The tracks that a query selected at one moment, in order of id. */
record Selection(FeatureQuery query, TrackList tracks, long[] ids, long[] rows) {
    static Selection of(FeatureQuery query, TrackList tracks) {
        TrackRows all = tracks.rows();
        long[] rows = IntStream.range(0, all.size())
                .filter(row -> query.selects(all, row))
                .asLongStream()
                .toArray();
        long[] ids = Arrays.stream(rows).map(row -> all.id((int) row)).toArray();
        LongArrays.radixSort(ids, rows);
        return new Selection(query, tracks, ids, rows);
    }

    long bytes() {
        return tracks.bytes() + 2L * Long.BYTES * ids.length;
    }

    int size() {
        return ids.length;
    }

    /** The index of the first track whose id is greater. */
    int indexAfter(long id) {
        int found = Arrays.binarySearch(ids, id);
        return found < 0 ? -found - 1 : found + 1;
    }

    TrackProperties at(int index) {
        return TrackProperties.of(tracks, (int) rows[index]);
    }
}
