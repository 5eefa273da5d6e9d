package harborwatch.checker.live;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.checker.promise.Breach;
import harborwatch.checker.run.Recorder;
import harborwatch.model.UpdateFrame;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A client of the update stream that stays with one node through its deaths and pauses, resuming by cursor. */
final class TiedStream implements Watchers.Round {
    static final int CURSOR_GONE = 410;
    static final long CURSOR_HELD_MS = 60_000;

    private static final long SENSOR_CLOCK_ERROR_MS = 1_000;

    private final String name;
    private final Line line;
    private final Recorder recorder;
    private final Recorder.Testimony testimony;
    private @Nullable String cursor;
    /** A waking node may hand out an old cursor, so its age is taken from the updates that it covers. */
    private long newestUpdateMs;

    TiedStream(String name, Line line, Recorder recorder) {
        this.name = name;
        this.line = line;
        this.recorder = recorder;
        testimony = recorder.swearIn(name, Recorder.Role.TIED);
    }

    @Override
    public void run() throws IOException, InterruptedException {
        String after = cursor == null ? "" : "&after=" + URLEncoder.encode(cursor, UTF_8);
        try (InputStream stream = line.open("/v1/updates?lineage=true&format=binary" + after)) {
            while (true) {
                readBatch(stream);
            }
        } catch (Line.Declined declined) {
            if (declined.status != CURSOR_GONE) {
                throw declined;
            }
            long ageMs = recorder.nowMs() - newestUpdateMs;
            if (ageMs < CURSOR_HELD_MS - SENSOR_CLOCK_ERROR_MS) {
                recorder.breach(Breach.CURSOR_NOT_HELD, name + " turned down a cursor " + ageMs + " ms old");
            }
            cursor = null;
        }
    }

    private void readBatch(InputStream stream) throws IOException {
        List<UpdateFrame.Updates> batch = new ArrayList<>();
        UpdateFrame frame = UpdateFrame.read(stream);
        for (; frame instanceof UpdateFrame.Updates updates; frame = UpdateFrame.read(stream)) {
            batch.add(updates);
            for (int row = 0; row < updates.tracks().size(); row++) {
                newestUpdateMs = Math.max(newestUpdateMs, updates.tracks().time(row));
            }
        }
        if (cursor == null) {
            testimony.lostPlace();
        }
        testimony.heard(batch);
        cursor = ((UpdateFrame.Cursor) frame).text();
    }
}
