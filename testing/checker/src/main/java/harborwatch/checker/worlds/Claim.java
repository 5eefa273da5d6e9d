package harborwatch.checker.worlds;

import harborwatch.simulator.small.Body;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A steadily reported craft's right to a track on the screen, at one moment.
 *
 * @param reachM how far from its keel that track may be
 * @param intervalMs that of its quickest source
 * @param resolvedBy the radars that see it apart from any other
 */
record Claim(Body body, double reachM, long intervalMs, boolean isNamed, Set<String> resolvedBy) {
    /** Null if no source reports it steadily. */
    static @Nullable Claim of(Body body, Map<String, Series> bySource, long nowMs) {
        List<Series> steady =
                bySource.values().stream().filter(one -> one.isSteady(nowMs)).toList();
        if (steady.isEmpty() || !body.isPresent(nowMs)) {
            return null;
        }
        return new Claim(
                body,
                steady.stream().mapToDouble(one -> one.reachM(nowMs)).max().orElseThrow(),
                steady.stream().mapToLong(Series::intervalMs).min().orElseThrow(),
                steady.stream().anyMatch(Series::isNamed),
                bySource.entrySet().stream()
                        .filter(entry -> steady.contains(entry.getValue())
                                && entry.getValue().resolves())
                        .map(Map.Entry::getKey)
                        .collect(Collectors.toSet()));
    }

    /** Whether the reports prove two craft. If not, one track within reach of both does for both. */
    boolean isToldApartFrom(Claim other) {
        return (isNamed && other.isNamed) || !Collections.disjoint(resolvedBy, other.resolvedBy);
    }
}
