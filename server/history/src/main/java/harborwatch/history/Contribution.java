package harborwatch.history;

/** How many of a sensor's reports went into a track of late, and the log time of the last. */
public record Contribution(String sensor, int reports, long last) {
    Contribution plus(Contribution other) {
        return new Contribution(sensor, reports + other.reports, Math.max(last, other.last));
    }
}
