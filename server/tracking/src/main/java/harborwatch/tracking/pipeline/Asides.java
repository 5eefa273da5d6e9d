package harborwatch.tracking.pipeline;

import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.UntrackedReport;
import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.filtering.Filters;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.rows.RowCodec;
import harborwatch.tracking.sensor.ScanQueue;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Lists each {@link UntrackedReport} on a tentative track of its own, so that it is in the lineage once, like every saved report. That track
 * is started after a step's other reports and ended before the next step's, so it never takes one.
 */
final class Asides {
    private final Tracks tracks;
    private final ScanQueue queue;
    private final Changes changes;
    private final Observations waiting = new Observations(0);
    private final List<Track> listers = new ArrayList<>();

    Asides(Tracks tracks, ScanQueue queue, Changes changes) {
        this.tracks = tracks;
        this.queue = queue;
        this.changes = changes;
    }

    /** Returns the other reports. */
    Observations takeFrom(Observations batch) {
        if (!UntrackedReport.isAnyIn(batch)) {
            return batch;
        }
        var others = new Observations(batch.size());
        for (int row = 0; row < batch.size(); row++) {
            (UntrackedReport.is(batch, row) ? waiting : others).add(batch, row);
        }
        return others;
    }

    /** Finds those of an earlier tracker among its rows. They alone have had no hit. */
    void resume(TrackRows rows) {
        for (int row = 0; row < rows.size(); row++) {
            if (!rows.wasEverShown(row) && RowCodec.hasHadNoHit(rows, row)) {
                listers.add(Objects.requireNonNull(tracks.withId(rows.id(row))));
            }
        }
    }

    void endEarlier() {
        listers.stream()
                .filter(track -> tracks.holds(track) && !track.isGhost())
                .forEach(track -> changes.finish(track, Status.ENDED, 0));
        listers.clear();
    }

    void list() {
        for (int row = 0; row < waiting.size(); row++) {
            Track track = tracks.add();
            track.begin(Math.min(waiting.time[row], tracks.clock.nowMs()), tracks.clock.awakeMs());
            track.latE7 = waiting.latE7[row];
            track.lonE7 = waiting.lonE7[row];
            tracks.rota.enter(track);
            var belief = new Gaussian();
            belief.start(new Measurement().spread(1, 0, 1), 0, 0, 1);
            tracks.filters.start(track, belief, Filters.USUAL_AGILITY, 0);
            tracks.index.follow(track);
            changes.list(track, queue.addDrained(waiting, row));
            listers.add(track);
        }
        waiting.clear();
    }
}
