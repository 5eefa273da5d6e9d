package harborwatch.history;

import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How many of a sensor's reports went into a track, and the log time of the last. */
public record Contribution(String sensor, int reports, long last) {
    /** One for each sensor, the busiest first. */
    static List<Contribution> total(Stream<Contribution> parts) {
        return parts
                .collect(Collectors.toMap(Contribution::sensor, each -> each, Contribution::plus, TreeMap::new))
                .values()
                .stream()
                .sorted(Comparator.comparingInt(Contribution::reports).reversed())
                .toList();
    }

    Contribution plus(Contribution other) {
        return new Contribution(sensor, reports + other.reports, Math.max(last, other.last));
    }
}
