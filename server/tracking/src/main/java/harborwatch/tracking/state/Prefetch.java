package harborwatch.tracking.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * Reads a word from each cache line that the next batch of work will need. These reads do not depend on each other,
 * so the processor makes them side by side, where the work itself would wait for each in turn. It changes no result.
 */
public final class Prefetch {
    /** The ints or floats in a cache line. */
    public static final int LINE = 16;

    /** Only keeps the compiler from dropping the reads. */
    int checksum;

    private final Tracks tracks;

    Prefetch(Tracks tracks) {
        this.tracks = tracks;
    }

    public void forGating(IntArrayList slots) {
        int sum = 0;
        for (int i = 0; i < slots.size(); i++) {
            int slot = slots.getInt(i);
            Track track = tracks.at(slot);
            sum += tracks.filters.fetchMixture(slot)
                    + tracks.detections.fetch(slot)
                    + (track == null ? 0 : track.fetchEstimate());
        }
        checksum += sum;
    }

    public void forTrails(IntArrayList slots) {
        int sum = 0;
        for (int i = 0; i < slots.size(); i++) {
            Track track = tracks.at(slots.getInt(i));
            sum += track == null || track.trail == null ? 0 : track.trail.fetch();
        }
        checksum += sum;
    }

    public void forListing(IntArrayList slots) {
        int sum = 0;
        for (int i = 0; i < slots.size(); i++) {
            Track track = tracks.at(slots.getInt(i));
            sum += track == null ? 0 : track.fetch() + tracks.index.fetchListings(slots.getInt(i));
        }
        checksum += sum;
    }

    public void forUpdate(List<Track> winners) {
        int sum = 0;
        for (int i = 0; i < winners.size(); i++) {
            int slot = winners.get(i).slot;
            sum += winners.get(i).fetch() + tracks.filters.fetchModels(slot) + tracks.index.fetchListings(slot);
        }
        checksum += sum;
    }

    void forRows(List<Track> changed) {
        int sum = 0;
        for (int i = 0; i < changed.size(); i++) {
            Track track = changed.get(i);
            sum += track.fetch() + tracks.filters.fetchMixture(track.slot);
        }
        checksum += sum;
    }

    public void forReview(IntArrayList slots, int from, int to) {
        int sum = 0;
        for (int i = from; i < to; i++) {
            int slot = slots.getInt(i);
            Track track = tracks.reviewsToSkip(slot) > 0 ? null : tracks.at(slot);
            sum += track == null
                    ? 0
                    : track.fetch() + tracks.detections.fetch(slot) + tracks.filters.fetchMixture(slot);
        }
        checksum += sum;
    }
}
