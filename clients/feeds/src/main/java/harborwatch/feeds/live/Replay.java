package harborwatch.feeds.live;

import harborwatch.feeds.decode.Units;
import harborwatch.feeds.recording.Timeline;
import harborwatch.model.Observations;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plays a recording at its own pace, with its times shifted to the present. */
public final class Replay implements Feed.Input {
    private static final Logger log = LoggerFactory.getLogger(Replay.class);
    /** Longer than any craft stays silent, so cutting such a pause short bends no track. */
    private static final long LONGEST_PAUSE_MS = 10 * Units.MINUTE;
    /** A replay that is further behind, after a restart or a stall, moves its shift so as not to be refused as late. */
    private static final long MAX_BEHIND_MS = 20_000;

    private static final int MAX_BATCH_ROWS = 5_000;
    private static final long MIN_SLEEP_MS = 10;

    private final Timeline timeline;
    private volatile String status = "";

    public Replay(Timeline timeline) {
        this.timeline = timeline;
    }

    @Override
    public void run(Feed feed) throws IOException, InterruptedException {
        timeline.names().forEach(feed::submit);
        // An alert that came before its ship's name would be shown without it.
        feed.sendNames();
        long shiftMs = skipWhatWasSent(feed.resumption());
        var batch = new Observations();
        while (timeline.hasNext()) {
            long nowMs = feed.clock().millis();
            long waitMs = timeline.nextTimeMs() + shiftMs - nowMs;
            if (waitMs > LONGEST_PAUSE_MS || waitMs < -MAX_BEHIND_MS) {
                shiftMs -= waitMs;
            } else if (waitMs > 0) {
                Thread.sleep(Math.clamp(waitMs, MIN_SLEEP_MS, 250));
                continue;
            }
            Instant reached = Instant.ofEpochMilli(timeline.nextTimeMs()).truncatedTo(ChronoUnit.SECONDS);
            batch.clear();
            while (timeline.hasNext() && timeline.nextTimeMs() + shiftMs <= nowMs && batch.size() < MAX_BATCH_ROWS) {
                timeline.next(batch);
            }
            for (int row = 0; row < batch.size(); row++) {
                batch.time[row] += shiftMs;
            }
            feed.submit(batch, false);
            status = String.format(
                    Locale.ROOT, " replayed=%.1f%% recording_time=%s", 100 * timeline.progress(), reached);
        }
    }

    @Override
    public String status() {
        return status;
    }

    /** Returns the shift to go on with: the earlier run's, or else one that is moved to the present at once. */
    private long skipWhatWasSent(Feed.Resumption earlier) throws IOException {
        var skipped = new Observations(1);
        long shiftMs = Long.MIN_VALUE / 2;
        for (long count = 0; count < earlier.reports() && timeline.hasNext(); count += skipped.size()) {
            shiftMs = earlier.lastTimeMs() - timeline.nextTimeMs();
            skipped.clear();
            timeline.next(skipped);
        }
        if (earlier.reports() > 0) {
            log.info("replay resumes after_reports={}", earlier.reports());
        }
        return shiftMs;
    }
}
