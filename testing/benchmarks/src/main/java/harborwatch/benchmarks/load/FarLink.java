package harborwatch.benchmarks.load;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Relays a port on loopback to another, and holds every byte back for half a round trip each way. It needs no privileges, but TCP
 * sees only the short hops, so it shows nothing of congestion windows or of loss.
 */
final class FarLink implements Closeable {
    private static final int CHUNK_BYTES = 1 << 17;
    private static final int MOST_CHUNKS_UNDER_WAY = 1_000;

    /** An empty one is the connection's end. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Chunk(byte[] bytes, long dueNanos) {}

    private interface Task {
        void run() throws IOException, InterruptedException;
    }

    private final ServerSocket entrance;
    private final long delayNanos;
    private final LongAdder carried;

    FarLink(InetAddress host, int port, int toPort, int roundTripMs, LongAdder carried) throws IOException {
        this.carried = carried;
        entrance = new ServerSocket(port, 0, host);
        delayNanos = TimeUnit.MILLISECONDS.toNanos(roundTripMs) / 2;
        run(entrance, () -> {
            while (true) {
                join(entrance.accept(), toPort);
            }
        });
    }

    @Override
    public void close() throws IOException {
        entrance.close();
    }

    private void join(Socket near, int toPort) throws IOException {
        try {
            var far = new Socket(entrance.getInetAddress(), toPort);
            carry(near, far);
            carry(far, near);
        } catch (IOException nodeIsDown) {
            near.close();
        }
    }

    private void carry(Socket from, Socket to) throws IOException {
        to.setTcpNoDelay(true);
        var underWay = new ArrayBlockingQueue<Chunk>(MOST_CHUNKS_UNDER_WAY);
        run(() -> Uninterruptibles.putUninterruptibly(underWay, delayed(new byte[0])), () -> {
            byte[] buffer = new byte[CHUNK_BYTES];
            for (int length; (length = from.getInputStream().read(buffer)) > 0; ) {
                carried.add(length);
                underWay.put(delayed(Arrays.copyOf(buffer, length)));
            }
        });
        run(to, () -> {
            Chunk chunk;
            do {
                chunk = underWay.take();
                TimeUnit.NANOSECONDS.sleep(chunk.dueNanos - System.nanoTime());
                to.getOutputStream().write(chunk.bytes);
            } while (chunk.bytes.length > 0);
        });
    }

    private Chunk delayed(byte[] bytes) {
        return new Chunk(bytes, System.nanoTime() + delayNanos);
    }

    private static void run(Closeable afterwards, Task task) {
        Thread.ofPlatform().name("far-link").daemon().start(() -> {
            try (afterwards) {
                task.run();
            } catch (IOException | InterruptedException ended) {
                // Closing tells the other end.
            }
        });
    }
}
