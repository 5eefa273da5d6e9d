package harborwatch.stream.shard;

import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.tracking.Parcel;
import harborwatch.tracking.Step;
import java.util.function.LongSupplier;

/**
 * Stands in for a tracker that fails on a parcel. It ends the parcel's tracks, whose objects get new ones from their next
 * reports, and applies each forwarded observation to a track of its own that ends at once.
 */
final class Salvage {
    final Step step = Step.of(new TrackRows());

    private final LongSupplier newTrackIds;

    Salvage(LongSupplier newTrackIds) {
        this.newTrackIds = newTrackIds;
    }

    void add(Parcel parcel) {
        TrackRows rows = step.changes();
        for (int sent = 0; sent < parcel.tracks().size(); sent++) {
            int row = rows.add(parcel.tracks(), sent);
            rows.setHead(row, rows.version(row) + 1, Status.ENDED, rows.kind(row), rows.flags(row));
        }
        Observations reports = parcel.forwarded();
        for (int report = 0; report < reports.size(); report++) {
            int row = rows.add(newTrackIds.getAsLong());
            rows.setHead(row, 1, Status.ENDED, Kind.UNKNOWN, 0);
            rows.setPosition(row, reports.time[report], reports.latE7[report], reports.lonE7[report], 0, Float.NaN);
            step.lineage().add(row, reports.sensor[report], reports.seq[report]);
            step.observations().add(reports, report, rows.id(row));
        }
    }
}
