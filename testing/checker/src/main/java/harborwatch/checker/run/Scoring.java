package harborwatch.checker.run;

import harborwatch.checker.score.PictureScorer;
import harborwatch.checker.score.Score;
import harborwatch.model.UpdateFrame.Updates;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.sensor.Packet;
import harborwatch.simulator.world.Truth;

/** Scores one coast of a live picture, on a thread of its own. */
final class Scoring implements AutoCloseable {
    /** A map whose stream has been silent this long says that it is stale, so there is no picture to score. */
    private static final long STALE_MS = 5_000;

    private final Desk<PictureScorer> desk;
    private volatile long lastUpdateMs;

    Scoring(Scenario scenario, long startMs) {
        desk = new Desk<>("scorer", new PictureScorer(scenario, startMs));
        lastUpdateMs = startMs;
    }

    void sent(Packet packet) {
        desk.post(scorer -> scorer.sent(packet));
    }

    void published(Updates updates, long nowMs) {
        lastUpdateMs = nowMs;
        desk.post(scorer -> scorer.published(updates.tracks(), updates.lineage(), nowMs));
    }

    void sample(Truth truth) {
        if (truth.timeMs() - lastUpdateMs < STALE_MS) {
            desk.post(scorer -> scorer.sample(truth));
        }
    }

    Score score() {
        return desk.ask(PictureScorer::score);
    }

    @Override
    public void close() {
        desk.close();
    }
}
