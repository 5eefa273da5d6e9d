package harborwatch.benchmarks.load;

import com.google.common.util.concurrent.Uninterruptibles;
import harborwatch.checker.live.Access;
import harborwatch.checker.live.Officers;
import harborwatch.client.Format;
import harborwatch.client.HarborClient;
import harborwatch.model.Bbox;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** The readers: one update stream, and the officers. Decoding a view costs more than making it, so only some are decoded and timed. */
final class Audience implements AutoCloseable {
    /** It shares no factor with the ten kinds of officer, nor with a likely number of nodes or coasts. */
    private static final int TIMED_ONE_IN = 11;

    private static final int OFFICERS_PER_CLIENT = 100;
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final Deque<Runnable> closers = new ArrayDeque<>();
    /** When each of the screens that are not decoded last got anything. */
    private final List<AtomicLong> servedAtMs = new ArrayList<>();

    private volatile boolean closed;

    Audience(Access access, Homing homing, Accounts accounts, Format streamFormat, List<Bbox> officers)
            throws IOException {
        List<HarborClient> fromEachNode = IntStream.range(0, access.nodes().size())
                .mapToObj(node -> connect(access, node))
                .toList();
        var updates = new UpdateFollower(fromEachNode, homing, streamFormat, accounts);
        closers.push(updates::close);
        Thread.ofPlatform().name("updates").daemon().start(updates);
        int nodes = access.nodes().size();
        List<HarborClient> clients = IntStream.range(
                        0, nodes * Math.ceilDiv(officers.size(), nodes * OFFICERS_PER_CLIENT))
                .mapToObj(index -> connect(access, index % nodes))
                .toList();
        for (int officer = 0; officer < officers.size(); officer++) {
            HarborClient client = clients.get(officer % clients.size());
            Bbox box = officers.get(officer);
            if (officer % TIMED_ONE_IN == 0) {
                closers.push(client.view(box, accounts.newScreen(Officers.watchesWholeCoast(officer)))::close);
            } else {
                // As the console asks at that scale. Releases before 0.11.0 ignore it.
                String options = "format=binary&unconfirmed=true&coarse=" + Officers.watchesWholeCoast(officer);
                servedAtMs.add(new AtomicLong());
                AtomicLong itsServedAtMs = servedAtMs.getLast();
                Thread.startVirtualThread(() -> drain(client, box, options, itsServedAtMs));
            }
        }
    }

    /** A cluster that does not serve its screens would seem cheap. */
    long screensUnservedSince(long timeMs) {
        return servedAtMs.stream().filter(served -> served.get() < timeMs).count();
    }

    @Override
    public void close() {
        closed = true;
        closers.forEach(Runnable::run);
    }

    private HarborClient connect(Access access, int firstNode) {
        HarborClient client = access.clientFrom(firstNode);
        closers.push(client::close);
        return client;
    }

    private void drain(HarborClient client, Bbox box, String options, AtomicLong itsServedAtMs) {
        byte[] buffer = new byte[1 << 14];
        while (!closed) {
            try (InputStream view = client.openView(box, options, PATIENCE)) {
                while (view.read(buffer) >= 0) {
                    itsServedAtMs.set(System.currentTimeMillis());
                }
            } catch (IOException nodeIsAway) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
            }
        }
    }
}
