package harborwatch.stream.shard;

import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.tracking.Handoff;
import harborwatch.tracking.Step;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/**
 * Stands in for a tracker, for what that fails on in a handoff. It ends such a track, whose object gets a new one from its
 * next reports, and applies such an observation to a track of its own that ends at once.
 */
public final class Salvage {
    private Salvage() {}

    /** A handoff's items are its tracks, and then its observations. */
    public static int items(Handoff handoff) {
        return handoff.tracks().size() + handoff.forwarded().size();
    }

    public static Handoff part(Handoff handoff, IntPredicate isKept) {
        Observations reports = handoff.forwarded();
        var kept = new Observations();
        for (int report = 0; report < reports.size(); report++) {
            if (isKept.test(handoff.tracks().size() + report)) {
                kept.add(reports, report);
            }
        }
        return Handoff.bare(part(handoff.tracks(), isKept), kept);
    }

    public static TrackRows part(TrackRows tracks, IntPredicate isKept) {
        var kept = new TrackRows();
        for (int row = 0; row < tracks.size(); row++) {
            if (isKept.test(row)) {
                kept.add(tracks, row);
            }
        }
        return kept;
    }

    public static void add(Handoff handoff, Step step, LongSupplier newTrackIds) {
        TrackRows rows = step.changes();
        for (int sent = 0; sent < handoff.tracks().size(); sent++) {
            int row = rows.add(handoff.tracks(), sent);
            rows.setHead(row, rows.version(row) + 1, Status.ENDED, rows.kind(row), rows.flags(row));
        }
        Observations reports = handoff.forwarded();
        for (int report = 0; report < reports.size(); report++) {
            int row = rows.add(newTrackIds.getAsLong());
            rows.setHead(row, 1, Status.ENDED, Kind.UNKNOWN, 0);
            rows.setPosition(row, reports.time[report], reports.latE7[report], reports.lonE7[report], 0, Float.NaN);
            step.lineage().add(row, reports.sensor[report], reports.seq[report]);
            step.observations().add(reports, report, rows.id(row));
        }
    }
}
