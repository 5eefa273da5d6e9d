package harborwatch.cli.feed;

import harborwatch.cli.UserError;
import harborwatch.client.HarborClient;
import harborwatch.client.RefusedException;
import harborwatch.services.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a recording out of a cluster that is in service, where it would pass for the real ships. A cluster cannot tell a replay's
 * reports from others, so a file on this machine says until when they were a replay's.
 */
final class ReplayGuard implements AutoCloseable {
    static final String OPTION = "--mix-with-real-traffic";

    private static final long IN_SERVICE_FOR_MS = 600_000;
    private static final long MARK_EVERY_MS = 500;
    /** A replay that is killed may have sent reports for this long after its last mark. */
    private static final long SLACK_MS = 2_000;

    private final Path mark;
    private final ScheduledExecutorService marker =
            Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());

    ReplayGuard(Path mark) {
        this.mark = mark;
    }

    /** Throws if the cluster has lately had reports that were no replay's. */
    void check(HarborClient client) throws IOException {
        long askedMs = System.currentTimeMillis();
        OptionalLong silentMs;
        try {
            silentMs = Json.MAPPER
                    .readTree(client.get("/v1/traffic"))
                    .path("silent_ms")
                    .longValueOpt();
        } catch (RefusedException e) {
            if (e.status() == 404) {
                throw refusal("a node of 0.13.0 cannot say whether this cluster has real traffic");
            }
            throw e;
        }
        long replayedUntilMs =
                Files.exists(mark) ? Files.getLastModifiedTime(mark).toMillis() + SLACK_MS : 0;
        if (silentMs.orElse(Long.MAX_VALUE) < IN_SERVICE_FOR_MS && askedMs - silentMs.getAsLong() > replayedUntilMs) {
            throw refusal(
                    "this cluster has real traffic: a sensor reported %d s ago".formatted(silentMs.getAsLong() / 1000));
        }
    }

    /** Until it is closed. */
    void markAsReplaying() {
        var _ = marker.scheduleWithFixedDelay(this::renewMark, 0, MARK_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        marker.close();
    }

    private void renewMark() {
        try {
            Files.createDirectories(mark.resolveSibling(""));
            Files.writeString(mark, "\n");
        } catch (IOException _) {
            // The next replay then takes this one for real traffic, which is the safe side.
        }
    }

    private static UserError refusal(String reason) {
        return new UserError(reason + ". A recording would appear among the real ships, and stay in their history."
                + " To practise, run: harbor-watch demo FILE. To send it all the same, add " + OPTION);
    }
}
