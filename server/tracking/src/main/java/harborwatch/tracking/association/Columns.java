package harborwatch.tracking.association;

import harborwatch.tracking.filtering.Filters;
import harborwatch.tracking.track.Track;
import java.util.Arrays;

/**
 * The tracks that compete for one scan's plots, numbered as the assignment's columns. What is asked of them all is noted
 * as they are added, since a large scan pushes them out of the cache.
 */
final class Columns {
    private static final float NOT_LIVE = -1;
    private static final float NEVER_LIVE = -2;

    private final Filters filters;
    private Track[] tracks = {};
    /** For a live track, the probability that it lies still. */
    private float[] standing = {};

    private int size;
    private boolean hasCasualty;

    Columns(Filters filters) {
        this.filters = filters;
    }

    /** A new array is in G1's young generation, where storing a reference needs no memory fence. */
    void open(int plots) {
        tracks = new Track[2 * plots];
        size = 0;
        hasCasualty = false;
    }

    void close() {
        for (int column = 0; column < size; column++) {
            tracks[column].column = Track.NONE;
        }
    }

    /** Adds the track if it is new. */
    int numberOf(Track track) {
        if (track.column == Track.NONE) {
            if (size == tracks.length) {
                tracks = Arrays.copyOf(tracks, 2 * size);
            }
            if (size == standing.length) {
                standing = Arrays.copyOf(standing, tracks.length);
            }
            standing[size] =
                    track.isLive() ? (float) filters.stillness(track) : track.wasEverLive ? NOT_LIVE : NEVER_LIVE;
            hasCasualty |= track.isInDistress();
            tracks[size] = track;
            track.column = size++;
        }
        return track.column;
    }

    boolean hasCasualty() {
        return hasCasualty;
    }

    int size() {
        return size;
    }

    Track track(int column) {
        return tracks[column];
    }

    boolean isLive(int column) {
        return standing[column] >= 0;
    }

    boolean wasEverLive(int column) {
        return standing[column] != NEVER_LIVE;
    }

    /** Of a live track. */
    double stillness(int column) {
        return standing[column];
    }
}
