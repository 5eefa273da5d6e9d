package harborwatch.benchmarks.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import harborwatch.checker.live.Access;
import harborwatch.checker.live.Officers;
import harborwatch.client.HarborClient;
import harborwatch.model.Bbox;
import harborwatch.model.UpdateFrame;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/** The readers: one update stream, and the officers. Decoding a view costs more than making it, so only some are decoded and timed. */
final class Audience implements AutoCloseable {
    /** It shares no factor with the ten kinds of officer, nor with a likely number of nodes or coasts. */
    private static final int TIMED_ONE_IN = 11;

    private static final int OFFICERS_PER_CLIENT = 100;
    private static final String UPDATES = "/v1/updates?lineage=true&format=binary&version=" + UpdateFrame.COMPACT;
    private static final Duration STREAM_PATIENCE = Duration.ofMillis(600);
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final Deque<Runnable> closers = new ArrayDeque<>();
    private volatile boolean closed;

    Audience(Access access, Accounts accounts, List<Bbox> officers, long startMs) throws IOException {
        List<HarborClient> fromEachNode = IntStream.range(0, access.nodes().size())
                .mapToObj(node -> connect(access, node))
                .toList();
        Thread.ofPlatform().name("updates").daemon().start(() -> follow(fromEachNode, accounts, startMs));
        int nodes = access.nodes().size();
        List<HarborClient> clients = IntStream.range(
                        0, nodes * Math.ceilDiv(officers.size(), nodes * OFFICERS_PER_CLIENT))
                .mapToObj(index -> connect(access, index % nodes))
                .toList();
        for (int officer = 0; officer < officers.size(); officer++) {
            HarborClient client = clients.get(officer % clients.size());
            Bbox box = officers.get(officer);
            if (officer % TIMED_ONE_IN == 0) {
                closers.push(client.view(box, accounts.newScreen(Officers.watchesWholeCoast(officer), startMs))::close);
            } else {
                // As the console asks at that scale. Releases before 0.11.0 ignore it.
                String query = "bbox=" + box.text() + "&coarse=" + Officers.watchesWholeCoast(officer);
                Thread.startVirtualThread(() -> drain(client, query));
            }
        }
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

    /** The Java client's own reader asks for a form that 0.9.0 lacks. */
    private void follow(List<HarborClient> clients, Accounts accounts, long startMs) {
        String after = "";
        for (int attempt = 0; !closed; attempt++) {
            var batch = new ArrayList<UpdateFrame.Updates>();
            try (InputStream stream = clients.get(attempt % clients.size()).open(UPDATES + after, STREAM_PATIENCE)) {
                while (!closed) {
                    switch (UpdateFrame.read(stream)) {
                        case UpdateFrame.Updates updates -> batch.add(updates);
                        case UpdateFrame.Cursor cursor -> {
                            long seenMs = System.currentTimeMillis() - startMs;
                            batch.forEach(updates -> accounts.seen(updates.tracks(), updates.lineage(), seenMs));
                            batch.clear();
                            after = "&after=" + URLEncoder.encode(cursor.text(), UTF_8);
                        }
                    }
                }
            } catch (IOException nodeIsAway) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
            }
        }
    }

    private void drain(HarborClient client, String query) {
        while (!closed) {
            try (InputStream view = client.open("/v1/view?format=binary&unconfirmed=true&" + query, PATIENCE)) {
                view.transferTo(OutputStream.nullOutputStream());
            } catch (IOException nodeIsAway) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
            }
        }
    }
}
