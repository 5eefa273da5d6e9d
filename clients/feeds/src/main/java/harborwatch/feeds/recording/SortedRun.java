package harborwatch.feeds.recording;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.ObservationCodec;
import harborwatch.model.Observations;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;

/** Part of a recording, put in order of time and kept in a scratch file. It is read back one chunk at a time. */
final class SortedRun {
    private static final int CHUNK_ROWS = 1024;

    private record Chunk(long position, int bytes) {}

    private final FileChannel scratch;
    private final Queue<Chunk> chunks = new ArrayDeque<>();
    private final long start;
    private Observations rows = new Observations(0);
    private int row = -1;

    /** Appends the rows to the scratch file. Those of equal time keep their order. */
    SortedRun(Observations unsorted, FileChannel scratch) throws IOException {
        this.scratch = scratch;
        this.start = scratch.position();
        int[] order = new int[unsorted.size()];
        Arrays.setAll(order, index -> index);
        IntArrays.mergeSort(order, (a, b) -> Long.compare(unsorted.time[a], unsorted.time[b]));
        var chunk = new Observations(CHUNK_ROWS);
        for (int index = 0; index < order.length; index++) {
            chunk.add(unsorted, order[index]);
            if (chunk.size() == CHUNK_ROWS || index == order.length - 1) {
                write(chunk);
                chunk.clear();
            }
        }
    }

    /** By the current row's time, then by which run was written first. */
    static int compare(SortedRun a, SortedRun b) {
        int byTime = Long.compare(a.timeMs(), b.timeMs());
        return byTime == 0 ? Long.compare(a.start, b.start) : byTime;
    }

    /** Moves to the next row; false if there is none. */
    boolean advance() throws IOException {
        if (++row < rows.size()) {
            return true;
        }
        Chunk chunk = chunks.poll();
        if (chunk == null) {
            return false;
        }
        var bytes = ByteBuffer.allocate(chunk.bytes);
        while (bytes.hasRemaining()) {
            scratch.read(bytes, chunk.position + bytes.position());
        }
        rows = ObservationCodec.read(new ByteReader(bytes.flip()));
        row = 0;
        return true;
    }

    Observations rows() {
        return rows;
    }

    int row() {
        return row;
    }

    long timeMs() {
        return rows.time[row];
    }

    private void write(Observations chunk) throws IOException {
        var out = new ByteWriter(CHUNK_ROWS * 80);
        ObservationCodec.write(out, chunk);
        chunks.add(new Chunk(scratch.position(), out.size()));
        ByteBuffer bytes = out.view();
        while (bytes.hasRemaining()) {
            scratch.write(bytes);
        }
    }
}
