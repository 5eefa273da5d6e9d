package harborwatch.benchmarks.officers;

import harborwatch.model.Bbox;
import harborwatch.model.UpdateFrame;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Times the requests that a client makes now and then, while the storm goes on. */
final class OneOffs {
    private static final int REPEATS = 15;
    private static final long CAUGHT_UP_MS = 500;

    private OneOffs() {}

    static void timeReads(Target target, Bbox smallBox) throws IOException {
        time(target, "all tracks", "/v1/tracks");
        time(target, "one officer's tracks", "/v1/tracks?bbox=" + smallBox.text());
        time(target, "search", "/v1/search?q=2400");
    }

    static void timeResume(Target target, Storm storm, int ageS) throws IOException {
        long startMs = System.currentTimeMillis();
        String path = "/v1/updates?format=binary&lineage=true&after=" + storm.cursorAsOf(startMs - ageS * 1000L);
        try (InputStream in = new BufferedInputStream(target.open(1, path))) {
            long firstMs = System.currentTimeMillis() - startMs;
            long updates = 0;
            long newestTime = 0;
            while (newestTime < System.currentTimeMillis() - CAUGHT_UP_MS) {
                if (UpdateFrame.read(in) instanceof UpdateFrame.Updates batch) {
                    updates += batch.tracks().size();
                    newestTime = IntStream.range(0, batch.tracks().size())
                            .mapToLong(batch.tracks()::time)
                            .max()
                            .orElse(0);
                }
            }
            System.out.printf(
                    "resume from %d s back: first line in %d ms; %,d updates and caught up in %,d ms%n",
                    ageS, firstMs, updates, System.currentTimeMillis() - startMs);
        }
    }

    private static void time(Target target, String what, String path) throws IOException {
        long[] tookMs = new long[REPEATS];
        long bytes = 0;
        for (int turn = 0; turn < REPEATS; turn++) {
            long startMs = System.currentTimeMillis();
            try (InputStream in = target.open(turn, path)) {
                bytes = in.transferTo(OutputStream.nullOutputStream());
            }
            tookMs[turn] = System.currentTimeMillis() - startMs;
        }
        Arrays.sort(tookMs);
        System.out.printf(
                "%s: median %d ms, worst %d ms, %,d bytes%n", what, tookMs[REPEATS / 2], tookMs[REPEATS - 1], bytes);
    }
}
