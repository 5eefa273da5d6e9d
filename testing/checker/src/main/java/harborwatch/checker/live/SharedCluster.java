package harborwatch.checker.live;

import com.google.common.util.concurrent.Uninterruptibles;
import harborwatch.checker.promise.ReadBack;
import harborwatch.checker.run.Recorder;
import harborwatch.checker.run.Subject;
import harborwatch.model.Observations;
import harborwatch.model.TrackedObservations;
import harborwatch.model.UpdateFrame;
import harborwatch.model.UpdateFrame.Updates;
import harborwatch.model.Verdict;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster too large for one checker. Each checker sends its own coasts and reads its own shards, and relays each
 * update to the checker of the coast on which it lies. So every observation is accounted for by its sender, on one
 * clock, and the relay's delay counts against the cluster.
 */
public final class SharedCluster implements Subject {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Duration RETRY = Duration.ofMillis(100);
    /** Sent to each checker once all that was sent here has been seen. Relaying goes on after it. */
    private static final UpdateFrame DONE = new UpdateFrame.Cursor("done", 0);

    private final LiveCluster cluster;
    private final int part;
    private final CoastSplitter splitter;
    private final List<Socket> outbound = new ArrayList<>();
    private final List<Socket> inbound = new ArrayList<>();
    private final CountDownLatch othersDone;
    private final Watchers watchers = new Watchers();

    /** Returns when all the checkers have met. This one listens on {@code checkers.get(part)}. */
    public SharedCluster(LiveCluster cluster, List<InetSocketAddress> checkers, int part, CoastSplitter splitter)
            throws IOException {
        this.cluster = cluster;
        this.part = part;
        this.splitter = splitter;
        othersDone = new CountDownLatch(checkers.size());
        try (var server = new ServerSocket()) {
            server.bind(checkers.get(part), checkers.size());
            server.setSoTimeout((int) PATIENCE.toMillis());
            for (InetSocketAddress checker : checkers) {
                outbound.add(dial(checker));
            }
            while (inbound.size() < checkers.size()) {
                inbound.add(server.accept());
            }
        }
    }

    @Override
    public void watch(Recorder recorder) throws IOException {
        Recorder.Testimony relayed = recorder.swearIn("relayed", Recorder.Role.RELAYED);
        Recorder.Testimony narrowed = recorder.swearIn("own shards", Recorder.Role.NARROWED);
        for (Socket socket : inbound) {
            InputStream stream = new BufferedInputStream(socket.getInputStream(), 1 << 16);
            watchers.start("relay", recorder, () -> receive(stream, relayed));
        }

        List<Integer> own = IntStream.range(0, cluster.shards())
                .filter(shard -> shard % outbound.size() == part)
                .boxed()
                .toList();
        if (!own.isEmpty()) {
            cluster.follow(own, recorder, batch -> {
                narrowed.heard(batch);
                batch.forEach(updates -> splitter.split(updates, this::relay));
            });
        }
        cluster.seatOfficers(recorder);
    }

    @Override
    public OptionalLong readBack(List<ReadBack.Span> spans, Consumer<TrackedObservations> pages)
            throws IOException, InterruptedException {
        return cluster.readBack(spans, pages);
    }

    @Override
    public CompletableFuture<IntFunction<@Nullable Verdict>> send(Observations rows) {
        return cluster.send(rows);
    }

    @Override
    public void leave() {
        for (int checker = 0; checker < outbound.size(); checker++) {
            relay(DONE, checker);
        }
        var _ = Uninterruptibles.awaitUninterruptibly(othersDone, PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        cluster.close();
        try {
            for (int checker = 0; checker < outbound.size(); checker++) {
                outbound.get(checker).close();
                inbound.get(checker).close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        watchers.close();
    }

    private void receive(InputStream stream, Recorder.Testimony relayed) throws IOException {
        switch (UpdateFrame.read(stream)) {
            case Updates updates -> relayed.heard(List.of(updates));
            case UpdateFrame.Cursor _ -> othersDone.countDown();
        }
    }

    /** A checker that has gone needs nothing more, and one that has crashed has no verdict to give. */
    private synchronized void relay(UpdateFrame frame, int checker) {
        try {
            outbound.get(checker).getOutputStream().write(frame.toBytes(UpdateFrame.COMPACT));
        } catch (IOException gone) {
            return;
        }
    }

    private static Socket dial(InetSocketAddress checker) throws IOException {
        for (long attempts = PATIENCE.dividedBy(RETRY); ; attempts--) {
            try {
                var socket = new Socket(checker.getAddress(), checker.getPort());
                socket.setTcpNoDelay(true);
                return socket;
            } catch (ConnectException notYetThere) {
                if (attempts == 0) {
                    throw new IOException("the checker at " + checker + " did not answer", notYetThere);
                }
                Uninterruptibles.sleepUninterruptibly(RETRY.toMillis(), TimeUnit.MILLISECONDS);
            }
        }
    }
}
