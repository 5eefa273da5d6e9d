package harborwatch.picture.view;

import harborwatch.model.Status;
import org.jspecify.annotations.Nullable;

/**
 * What has become of a track's id.
 *
 * @param own its row, with the log time of its own shard, unless the id has ended or is unknown
 * @param last how it ended, if that was in the last 20 s
 * @param survivor the track that it was then merged into, or zero
 * @param suppressed the row of the hidden track that takes its reports, if a supervisor has removed it
 */
public record Fate(TrackList own, @Nullable Status last, long survivor, TrackList suppressed) {
    public boolean isOnScreen() {
        return own.size() > 0 && own.rows().isOnScreen(0);
    }
}
