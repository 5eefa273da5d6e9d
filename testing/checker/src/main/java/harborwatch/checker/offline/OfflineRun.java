package harborwatch.checker.offline;

import harborwatch.checker.score.PictureScorer;
import harborwatch.checker.score.Score;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Mishap;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.sensor.Packet;
import harborwatch.simulator.world.Truth;
import harborwatch.tracking.Step;
import harborwatch.tracking.existence.DoubleOdds;
import java.util.Set;
import java.util.function.Consumer;

/** A scenario played through trackers and scored, in simulated time and with no cluster. */
public final class OfflineRun {
    public static final long START_MS = 1_800_000_000_000L;
    public static final long STEP_MS = 40;
    private static final long OLDEST_ADMITTED_MS = 30_000;

    private final Scenario scenario;
    private final Simulation simulation;
    private final PictureScorer scorer;
    private final TrackerGroup trackers;
    private long nowMs = START_MS;
    private long observations;
    private long changeEveryMs = Long.MAX_VALUE;
    // Of the last report.
    private int latE7;
    private int lonE7;

    public OfflineRun(Scenario scenario, Partitioning partitioning) {
        this(scenario, partitioning, DoubleOdds.FITTED);
    }

    public OfflineRun(Scenario scenario, Partitioning partitioning, DoubleOdds doubleOdds) {
        this.scenario = scenario;
        simulation = new Simulation(scenario, START_MS);
        scorer = new PictureScorer(scenario, START_MS);
        trackers = new TrackerGroup(partitioning, doubleOdds);
    }

    /**
     * Has the tracks change hands so often, or never for zero. By turns, all trackers are replaced by ones that know only the
     * published rows, and the cell of the last report is moved, so that the busiest move most.
     */
    public OfflineRun changingHandsEvery(int seconds) {
        changeEveryMs = seconds == 0 ? Long.MAX_VALUE : seconds * 1000L;
        return this;
    }

    public OfflineRun play(int seconds) {
        return play(seconds, _ -> {});
    }

    /** Plays on, and shows each tracker's steps to an onlooker. */
    public OfflineRun play(int seconds, Consumer<Step> onlooker) {
        return play(seconds, onlooker, _ -> {});
    }

    OfflineRun play(int seconds, Consumer<Step> onlooker, Consumer<Truth> truths) {
        for (long endMs = nowMs + seconds * 1000L; nowMs < endMs; ) {
            nowMs += STEP_MS;
            if (scenario.suffers(Mishap.OUTAGE, nowMs - START_MS)) {
                sitOutOutage();
                endMs += nowMs - START_MS - Mishap.START_MS;
                step(onlooker);
            }
            changeHandsIfDue();
            simulation.advanceTo(nowMs, this::admit, truths.andThen(scorer::sample));
            step(onlooker);
        }
        return this;
    }

    /** Stops the trackers for a time that is not scored. With a backlog, the feeds then send what they have held. */
    public OfflineRun stop(int seconds, boolean withBacklog) {
        nowMs += seconds * 1000L;
        trackers.restartAll(nowMs);
        step(_ -> {});
        simulation.advanceTo(
                nowMs,
                held -> {
                    if (withBacklog) {
                        admit(new Packet(nowMs, held.rows(), held.objects(), held.errorsM(), held.repeat()));
                    }
                },
                _ -> {});
        return this;
    }

    private void changeHandsIfDue() {
        long playedMs = nowMs - START_MS;
        if (playedMs % changeEveryMs != 0) {
            return;
        }
        if (playedMs / changeEveryMs % 2 == 1) {
            trackers.restartAll(nowMs);
        } else {
            trackers.moveCellAt(latE7, lonE7, nowMs);
        }
    }

    private void step(Consumer<Step> onlooker) {
        trackers.step(nowMs, step -> {
            scorer.published(step.changes(), step.lineage(), nowMs);
            onlooker.accept(step);
        });
    }

    public TrackerGroup trackers() {
        return trackers;
    }

    public long nowMs() {
        return nowMs;
    }

    public long observations() {
        return observations;
    }

    public Set<Long> surplusTracks() {
        return scorer.surplusTracks();
    }

    public Score score() {
        return scorer.score();
    }

    /** Nobody has a picture meanwhile, so this time is neither scored nor counted as played. */
    private void sitOutOutage() {
        while (scenario.suffers(Mishap.OUTAGE, nowMs - START_MS)) {
            simulation.advanceTo(nowMs, _ -> {}, _ -> {});
            nowMs += STEP_MS;
        }
        trackers.restartAll(nowMs);
    }

    /** A cluster drops repeats and refuses late reports before its trackers see them. */
    public static boolean isAdmitted(Packet packet, int row) {
        return !packet.repeat() && packet.sendMs() - packet.rows().time[row] <= OLDEST_ADMITTED_MS;
    }

    private void admit(Packet packet) {
        scorer.sent(packet);
        for (int row = 0; row < packet.rows().size(); row++) {
            if (isAdmitted(packet, row)) {
                trackers.route(packet.rows(), row);
                observations++;
                latE7 = packet.rows().latE7[row];
                lonE7 = packet.rows().lonE7[row];
            }
        }
    }
}
