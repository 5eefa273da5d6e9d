package harborwatch.checker.live;

import harborwatch.checker.promise.Breach;
import harborwatch.checker.run.Recorder;
import harborwatch.client.Format;
import harborwatch.client.HarborClient;
import harborwatch.client.RefusedException;
import harborwatch.client.UpdateQuery;
import harborwatch.client.UpdateReader;
import java.io.IOException;
import java.util.List;

/** A client of the update stream that takes its cursor to the next node every few seconds, in either format. */
final class RovingStream implements Watchers.Round {
    private static final long STAY_MS = 2_000;
    private static final int JSON_EVERY = 4;

    private final Access access;
    private final Recorder recorder;
    private final Recorder.Testimony testimony;
    private volatile String cursor = "";
    private int round;

    RovingStream(Access access, Recorder recorder) {
        this.access = access;
        this.recorder = recorder;
        testimony = recorder.swearIn("roving", Recorder.Role.FREE);
    }

    @Override
    public void run() throws IOException, InterruptedException {
        Format format = ++round % JSON_EVERY == 0 ? Format.JSON : Format.BINARY;
        var query = new UpdateQuery(format, true, List.of(), cursor.isEmpty() ? null : cursor);
        try (HarborClient client = access.clientFrom(round);
                UpdateReader _ = client.updates(query, batch -> {
                    if (cursor.isEmpty()) {
                        testimony.lostPlace();
                    }
                    testimony.heard(batch.updates());
                    cursor = batch.cursor();
                })) {
            Thread.sleep(STAY_MS);
        } catch (RefusedException refusal) {
            if (refusal.status() != TiedStream.CURSOR_GONE || testimony.silentMs() < TiedStream.CURSOR_HELD_MS) {
                recorder.breach(Breach.CURSOR_NOT_HELD, "the roving stream was told: " + refusal.getMessage());
            }
            cursor = "";
        }
    }
}
