package harborwatch.feeds.recording;

import harborwatch.alerts.LoneWatch;
import harborwatch.model.Observations;
import harborwatch.tracking.Step;
import harborwatch.tracking.Territory;
import harborwatch.tracking.Tracking;
import harborwatch.tracking.pipeline.Tracker;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Runs one tracker over a recording, with the recording's times for its clock. */
public final class OfflineTracking {
    private static final long STEP_MS = 250;
    /** Through a silence the tracker still gets steps, so that tracks end on time. */
    private static final long IDLE_STEP_MS = 1_000;
    /** Every track has ended by then, so the rest of a silence, which may be years, is passed over. */
    private static final long LONGEST_WATCHED_SILENCE_MS = 3_600_000;

    private OfflineTracking() {}

    public static void run(Timeline timeline, Consumer<Step> steps) throws IOException {
        Tracking tracker = new Tracker(Territory.EVERYWHERE, new AtomicLong()::incrementAndGet);
        var watch = new LoneWatch();
        LongConsumer finishStep = atMs -> {
            Step step = tracker.finishStep(atMs);
            watch.step(step.changes(), step.observations(), step.successions(), tracker.fleet(), atMs);
            steps.accept(step);
        };
        var batch = new Observations();
        while (timeline.hasNext()) {
            long nowMs = Math.ceilDiv(timeline.nextTimeMs(), STEP_MS) * STEP_MS;
            batch.clear();
            while (timeline.hasNext() && timeline.nextTimeMs() <= nowMs) {
                timeline.next(batch);
            }
            tracker.observe(batch, nowMs);
            finishStep.accept(nowMs);
            long silentUntilMs =
                    timeline.hasNext() ? Math.min(timeline.nextTimeMs(), nowMs + LONGEST_WATCHED_SILENCE_MS) : nowMs;
            for (long idleMs = nowMs + IDLE_STEP_MS; idleMs < silentUntilMs; idleMs += IDLE_STEP_MS) {
                finishStep.accept(idleMs);
            }
        }
    }
}
