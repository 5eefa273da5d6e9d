package harborwatch.checker.offline;

import harborwatch.checker.score.Score.Figure;
import harborwatch.checker.score.TrailScorer;
import harborwatch.checker.score.TrailScorer.TrailScore;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Storms;
import java.util.List;

/** The final trails of the seconds in which feeds were silent, beside those of the same run with no silence. */
public record TrailComparison(TrailScore silenced, TrailScore unbroken) {
    /** With the flush that follows, no report is over 30 s late. */
    private static final long SILENCE_MS = 20_000;

    private static final long END_MS = 55_000;
    private static final int RUN_S = 85;
    private static final double LARGEST_RATIO = 1.2;

    /** The scenario's own storms give the share of the feeds that fall silent, and the order of their backlogs. */
    public static TrailComparison of(Scenario scenario, Partitioning partitioning) {
        return new TrailComparison(score(scenario, partitioning, SILENCE_MS), score(scenario, partitioning, 1));
    }

    public double ratio() {
        return silenced.rmsErrorM() / unbroken.rmsErrorM();
    }

    List<Figure> figures() {
        return List.of(
                new Figure("RMS error of trails in a silence, m", silenced.rmsErrorM(), false, Double.NaN),
                new Figure("  with no silence", unbroken.rmsErrorM(), false, Double.NaN),
                new Figure("  ratio", ratio(), false, LARGEST_RATIO),
                new Figure("objects with a trail in a silence, %", 100 * silenced.covered(), true, Double.NaN),
                new Figure("trails that match no object, %", 100 * silenced.spurious(), false, Double.NaN));
    }

    /** A silence of a millisecond leaves the simulation's random draws as they are. */
    private static TrailScore score(Scenario scenario, Partitioning partitioning, long silenceMs) {
        Storms usual = scenario.storms();
        var storms = new Storms(END_MS, usual.everyMs(), usual.silencedShare(), silenceMs, silenceMs, usual.order());
        long endMs = OfflineRun.START_MS + END_MS;
        var scorer = new TrailScorer(scenario, endMs - SILENCE_MS, endMs);
        new OfflineRun(scenario.with(storms), partitioning)
                .play(RUN_S, step -> scorer.published(step.changes(), step.revisions()), scorer::sample);
        return scorer.score();
    }
}
