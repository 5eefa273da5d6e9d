package harborwatch.checker.score;

import harborwatch.model.Kind;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How good a picture was. Shares run from 0 to 1, and a figure with nothing to measure is NaN. Doubles and the
 * figures named for the cold start cover the whole run; the others leave out its warm-up.
 *
 * @param spells the spells in which an object was shown twice, longest first, less most of the brief ones
 * @param spurious the share of live tracks that match no object
 * @param gospaM GOSPA (p = 2, alpha = 2, cut off at the gates), as a root mean square over the objects
 * @param ownTrack the share of reports that went to the track that matches their source at the next sample
 * @param blinksPerHour tracks on the screen that were hidden, or that ended while their object was still there
 * @param demotionsPerHour live tracks that became unconfirmed
 * @param screen the figures with the unconfirmed tracks counted in; completeness, spells and errors here are of live ones
 */
public record Score(
        long allSpells,
        List<Spell> spells,
        double completeness,
        double harborCompleteness,
        double aircraftCompleteness,
        double completenessWithColdStart,
        double spurious,
        double rmsErrorM,
        double rawRmsErrorM,
        double gospaM,
        double ownTrack,
        double switchesPerHour,
        double blinksPerHour,
        double demotionsPerHour,
        double secondsToLive,
        double secondsToLiveAtColdStart,
        Screen screen,
        Names names,
        Ids ids,
        List<Figure> onScreenByClass,
        List<Figure> liveByClass) {
    static final int PROMISED_S = 10;

    /**
     * A spell in which an object was shown twice: when it began, from the run's start, and where it ended.
     *
     * @param tracks the object's tracks at the moment that the spell broke the promise; else empty
     * @param isWild one of them then rested on nothing but a wild fix, as a ship's first must
     */
    public record Spell(
            int object, Kind kind, long startMs, int seconds, float x, float y, String tracks, boolean isWild) {}

    /**
     * The live and the unconfirmed tracks together.
     *
     * @param unconfirmed their share of the tracks on the screen
     * @param unmatchedUnconfirmed the share of those that match no object
     * @param lossesPerHour objects that were left with no track when theirs left the screen
     */
    public record Screen(
            double completeness,
            double harborCompleteness,
            double aircraftCompleteness,
            double unconfirmed,
            double unmatchedUnconfirmed,
            double lossesPerHour,
            List<Spell> spells,
            Map<Integer, Double> completenessBySecond) {}

    /**
     * How well the tracks keep their names.
     *
     * @param passed tracks that bore a name and took the fixes of two objects' transponders, by a merge or otherwise
     * @param wrong the share of named live tracks that lie on another object than their transponder's
     * @param missing of the live tracks on objects that have been named, the share with no name
     */
    public record Names(int passed, double wrong, double missing) {}

    /**
     * What became of nameless vessels' ids in the run's outages.
     *
     * @param steady the vessels in open water that held their course and speed
     * @param kept those of them that are on the screen under their old ids
     * @param steadyPassed those of them whose ids are on another object
     * @param followed all the vessels, however they moved
     * @param wentOn those of them whose ids are on the screen
     * @param passed those whose ids are on another object
     */
    public record Ids(int steady, int kept, int steadyPassed, int followed, int wentOn, int passed) {
        /** The 0.1% that may pass is rounded up, since a small run has under a thousand ships. */
        public boolean areWellKept() {
            return steady > 0 && kept >= 0.95 * steady && steadyPassed <= Math.ceilDiv(steady, 1_000);
        }

        @Override
        public String toString() {
            return "of %d steady nameless ships' ids, %d were kept and %d passed to another; of all %d, %d went on and %d passed"
                    .formatted(steady, kept, steadyPassed, followed, wentOn, passed);
        }
    }

    /** One line of the table. A figure that only informs has a limit of NaN. */
    public record Figure(String name, double value, boolean atLeast, double limit) {
        public boolean missed() {
            return atLeast ? value < limit : value > limit;
        }

        @Override
        public String toString() {
            String target = Double.isNaN(limit)
                    ? ""
                    : String.format(Locale.ROOT, "%s %.1f", atLeast ? "at least" : "at most", limit);
            String shown = Double.isNaN(value) ? "-" : String.format(Locale.ROOT, "%.2f", value);
            return String.format(Locale.ROOT, "%-46s %9s  %s%s", name, shown, target, missed() ? "  MISSED" : "")
                    .stripTrailing();
        }
    }

    public long spellsOverPromise() {
        return overPromise(spells);
    }

    /** Those that broke the promise, longest first. */
    public List<Spell> longSpells() {
        return spells.subList(0, (int) spellsOverPromise());
    }

    private static long overPromise(List<Spell> spells) {
        return spells.stream().filter(spell -> spell.seconds() > PROMISED_S).count();
    }

    public int longestSpellS() {
        return spells.isEmpty() ? 0 : spells.getFirst().seconds();
    }

    public List<Figure> figures() {
        return Stream.of(onScreenFigures(), onScreenByClass, liveFigures(), liveByClass, otherFigures())
                .flatMap(List::stream)
                .toList();
    }

    private List<Figure> onScreenFigures() {
        return List.of(
                new Figure("objects shown twice for over 10 s", (double) spellsOverPromise(), false, 0),
                new Figure(
                        "  for over 5 s",
                        (double) spells.stream()
                                .filter(spell -> spell.seconds() > PROMISED_S / 2)
                                .count(),
                        false,
                        Double.NaN),
                new Figure("longest spell shown twice, s", longestSpellS(), false, 7),
                new Figure("spells of any length", (double) allSpells, false, Double.NaN),
                new Figure("objects on the screen, %", 100 * screen.completeness, true, 99.7),
                new Figure("  in the harbor mouth", 100 * screen.harborCompleteness, true, 99.3),
                new Figure("  of aircraft", 100 * screen.aircraftCompleteness, true, 97));
    }

    private List<Figure> liveFigures() {
        return List.of(
                new Figure("objects with a live track, %", 100 * completeness, true, 98.5),
                new Figure("  in the harbor mouth", 100 * harborCompleteness, true, 93),
                new Figure("  of aircraft", 100 * aircraftCompleteness, true, 95),
                new Figure("  with the cold start", 100 * completenessWithColdStart, true, Double.NaN));
    }

    private List<Figure> otherFigures() {
        return List.of(
                new Figure("spurious live tracks, %", 100 * spurious, false, 0.5),
                new Figure("unconfirmed tracks, % of those on the screen", 100 * screen.unconfirmed, false, Double.NaN),
                new Figure("  of which match no object, %", 100 * screen.unmatchedUnconfirmed, false, Double.NaN),
                new Figure(
                        "  spells over 10 s with them counted in",
                        (double) overPromise(screen.spells),
                        false,
                        Double.NaN),
                new Figure(
                        "    of which from a wild first fix",
                        (double) overPromise(
                                screen.spells.stream().filter(Spell::isWild).toList()),
                        false,
                        Double.NaN),
                new Figure("RMS position error, m", rmsErrorM, false, rawRmsErrorM / 3),
                new Figure("  of the raw reports", rawRmsErrorM, false, Double.NaN),
                new Figure("GOSPA per object, m", gospaM, false, Double.NaN),
                new Figure("observations on their own object's track, %", 100 * ownTrack, true, 96),
                new Figure("tracks that pass between two transponders", names.passed, false, 0),
                new Figure("names shown on another object, %", 100 * names.wrong, false, Double.NaN),
                new Figure("named objects shown with no name, %", 100 * names.missing, false, Double.NaN),
                new Figure("id switches per object-hour", switchesPerHour, false, 2),
                new Figure("blinks per object-hour", blinksPerHour, false, 2),
                new Figure("real objects leaving the screen, an hour each", screen.lossesPerHour, false, 0.3),
                new Figure("demotions to unconfirmed per object-hour", demotionsPerHour, false, Double.NaN),
                new Figure("first report to live track, median s", secondsToLive, false, 5),
                new Figure("  at the cold start", secondsToLiveAtColdStart, false, 5));
    }

    public String table() {
        return figures().stream().map(figure -> figure + "\n").collect(Collectors.joining());
    }
}
