package harborwatch.checker.worlds;

import harborwatch.checker.worlds.Verdict.Standing;
import harborwatch.checker.worlds.Verdict.Symptom;
import harborwatch.simulator.small.Body;
import harborwatch.simulator.small.Sighting;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** All that the judge keeps on one craft. */
final class Dossier {
    final Body body;
    final List<Standing> standings = new ArrayList<>();
    final Spell unshown = new Spell();
    final Spell doubled = new Spell();
    final Set<Symptom> symptoms = EnumSet.noneOf(Symptom.class);

    @Nullable
    Claim claim;

    private @Nullable Merge merge;
    private final Map<String, Series> bySource = new LinkedHashMap<>();

    /** Seconds in a row in which something was wrong. It bridges gaps of 2 s, so blinking hides nothing. */
    static final class Spell {
        private static final long BRIDGED_MS = 3_000;

        long fromMs;
        private long lastMs = -BRIDGED_MS - 1;

        /** Adds a second, and returns the length so far. */
        long extendTo(long nowMs) {
            fromMs = nowMs - lastMs > BRIDGED_MS ? nowMs : fromMs;
            lastMs = nowMs;
            return nowMs - fromMs + 1_000;
        }
    }

    Dossier(Body body) {
        this.body = body;
    }

    void add(Sighting sighting) {
        bySource.computeIfAbsent(sighting.quality().source(), _ -> new Series(body))
                .add(sighting);
    }

    void renewClaim(long nowMs) {
        claim = merge != null && merge.stands(nowMs) ? null : Claim.of(body, bySource, nowMs);
    }

    long slowestIntervalMs() {
        return bySource.values().stream().mapToLong(Series::intervalMs).max().orElse(0);
    }

    void mergeInto(Dossier survivor, long nowMs) {
        merge = new Merge(this, survivor, nowMs);
    }
}
