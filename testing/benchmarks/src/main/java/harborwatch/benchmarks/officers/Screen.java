package harborwatch.benchmarks.officers;

import harborwatch.model.Bbox;
import harborwatch.model.ViewReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** One officer's view, from when it opens until a deadline. A JSON view is only read; a binary one is timed too. */
final class Screen {
    /** A sampled track on the screen went from one version to another. */
    record Change(long track, long from, long to, long atMs) {}

    final boolean isWholeCoast;
    final List<Change> changes = new ArrayList<>();
    long firstPictureMs;
    long bytesPerSecond;
    int tracks;

    private final ViewReader view = new ViewReader();
    // A track that leaves and comes back is a new object, so its time away is not taken for a wait.
    private final IdentityHashMap<ViewReader.Track, Long> versions = new IdentityHashMap<>();
    private final long measureFromMs;
    private final long untilMs;
    private byte[] buffer = new byte[1 << 16];

    Screen(boolean isWholeCoast, long measureFromMs, long untilMs) {
        this.isWholeCoast = isWholeCoast;
        this.measureFromMs = measureFromMs;
        this.untilMs = untilMs;
    }

    Screen watch(Target target, int turn, Bbox box, boolean json) throws IOException {
        long openedMs = System.currentTimeMillis();
        long bytes = 0;
        String path = "/v1/view?format=" + (json ? "json" : "binary") + "&bbox=" + box.text();
        try (var in = new DataInputStream(target.open(turn, path))) {
            for (long nowMs = openedMs; nowMs < untilMs; nowMs = System.currentTimeMillis()) {
                int length = json ? in.readNBytes(buffer, 0, buffer.length) : readFrame(in, openedMs);
                if (length == 0) {
                    throw new IOException("a view ended early");
                }
                bytes += nowMs >= measureFromMs ? length : 0;
            }
        }
        bytesPerSecond = bytes * 1000 / (untilMs - measureFromMs);
        tracks = view.tracks().size();
        return this;
    }

    private int readFrame(DataInputStream in, long openedMs) throws IOException {
        int length = Integer.reverseBytes(in.readInt());
        buffer = length > buffer.length ? new byte[length] : buffer;
        in.readFully(buffer, 0, length);
        long nowMs = System.currentTimeMillis();
        ViewReader.Frame frame = view.read(ByteBuffer.wrap(buffer, 0, length), track -> note(track, nowMs));
        if (frame.hasPicture() && firstPictureMs == 0) {
            firstPictureMs = nowMs - openedMs;
        }
        return Integer.BYTES + length;
    }

    private void note(ViewReader.Track track, long nowMs) {
        if (Storm.isSampled(track.id)) {
            Long before = versions.put(track, track.version);
            if (before != null && nowMs >= measureFromMs) {
                changes.add(new Change(track.id, before, track.version, nowMs));
            }
        }
    }
}
