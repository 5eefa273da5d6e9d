package harborwatch.history.archive;

import java.time.Duration;

/** Where a cluster keeps its past, and for how long. Closed alerts last as long as trails. */
public record ArchiveSettings(String url, ObjectStore store, Duration observations, Duration trails) {
    public Duration retentionOf(Series series) {
        return series == Series.OBSERVATIONS ? observations : trails;
    }
}
