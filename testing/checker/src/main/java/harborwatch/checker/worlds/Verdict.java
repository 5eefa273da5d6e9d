package harborwatch.checker.worlds;

import harborwatch.simulator.small.Body;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What became of one world.
 *
 * @param breaches the first of each symptom for each craft, in order of time
 * @param standings by craft, for each second
 * @param secondsOfStrays summed over the tracks on the screen that clutter and wild fixes feed
 * @param secondsOfSeconds summed over the craft that are on the screen twice, with the unconfirmed tracks counted in
 */
public record Verdict(
        List<Breach> breaches, Map<String, List<Standing>> standings, long secondsOfStrays, long secondsOfSeconds) {
    public enum Symptom {
        /** Steadily reported, with no track on the screen for over 3 s. */
        ABSENT,
        /** Its track has been beyond the reports' errors for over 5 s, and through its next report or 15 s. */
        MISPLACED,
        /** Two live tracks for over 10 s. */
        TWICE,
        /** The picture changes with something that should make no difference. */
        DIFFERS,
        /** The tracker threw an exception. */
        CRASH;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public enum Standing {
        NOT_STEADILY_REPORTED,
        NOT_SHOWN,
        UNCONFIRMED,
        LIVE
    }

    /** {@code sort} is the craft's class, such as "nameless boat". */
    public record Breach(Symptom symptom, String craft, String sort, long fromMs, String details) {
        static Breach of(Symptom symptom, Body body, long fromMs, String details) {
            return new Breach(symptom, body.name(), body.sort(), fromMs, details);
        }

        @Override
        public String toString() {
            return "%s: %s (%s) from %d s; %s".formatted(symptom.label(), craft, sort, fromMs / 1000, details);
        }
    }

    public boolean shows(Symptom symptom) {
        return breaches.stream().anyMatch(breach -> breach.symptom == symptom);
    }

    long seconds(Standing standing) {
        return standings.values().stream()
                .flatMap(List::stream)
                .filter(standing::equals)
                .count();
    }
}
