package harborwatch.alerts;

import harborwatch.model.Succession;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import harborwatch.model.alert.Query;
import java.util.List;

/**
 * All that one record gives to the alerts.
 *
 * @param sequence the record's
 * @param changes the tracks that have changed in it
 * @param versionSkip how many versions of each alert records that were lost may have published
 */
public record Turn(
        long sequence,
        long nowMs,
        TrackRows changes,
        TrackedObservations observations,
        List<Succession> successions,
        List<Query> queries,
        long versionSkip) {}
