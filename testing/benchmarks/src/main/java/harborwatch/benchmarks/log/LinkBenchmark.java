package harborwatch.benchmarks.log;

import harborwatch.node.link.Address;
import harborwatch.node.link.PeerLinks;
import harborwatch.node.tls.Authority;
import harborwatch.storage.link.Links;
import harborwatch.storage.link.Request;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * The CPU of one call between two nodes, on both sides together: on a log's blocking socket, on a link between peers,
 * and on that link with the hand-off to another thread that a disk write would need. Argument: the call's bytes.
 */
public final class LinkBenchmark {
    private static final int BASE_PORT = Integer.getInteger("port", 17_900);
    private static final int CALLS = 1000;
    private static final int ROUNDS = 5;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private LinkBenchmark() {}

    public static void main(String[] args) throws Exception {
        ByteBuffer body = ByteBuffer.allocate(Integer.parseInt(args[0]));
        Authority authority = Authority.create(Instant.now());
        try (PeerLinks caller = new PeerLinks(authority.issue(1, "localhost", Instant.now()), address(1));
                PeerLinks called = new PeerLinks(authority.issue(2, "localhost", Instant.now()), address(2));
                Links callingLog =
                        new Links(1, address(3).resolve(), _ -> address(4).resolve(), caller.tls(), _ -> true);
                Links calledLog = new Links(2, address(4).resolve(), _ -> null, called.tls(), _ -> true);
                ExecutorService disk = Executors.newSingleThreadExecutor()) {
            calledLog.serve(
                    _ -> ByteBuffer.allocate(1), Thread.ofPlatform().daemon().factory());
            called.respond("at once", (_, _) -> CompletableFuture.completedFuture(ByteBuffer.allocate(1)));
            called.respond("handed off", (_, _) -> CompletableFuture.supplyAsync(() -> ByteBuffer.allocate(1), disk));
            caller.bind(address(1));
            called.bind(address(2));
            caller.connect(2, address(2));
            while (!caller.isConnected(2)) {
                Thread.sleep(10);
            }
            Request request = new Request(Request.Kind.EXTEND, 0, 0, List.of(body));
            for (int round = 0; round < ROUNDS; round++) {
                System.out.printf(
                        "us a call: log %d, peers %d, peers with a hand-off %d%n",
                        microsEach(() -> callingLog.call(2, request, PATIENCE)),
                        microsEach(() -> caller.request(2, "at once", body, PATIENCE.toMillis())
                                .get()),
                        microsEach(() -> caller.request(2, "handed off", body, PATIENCE.toMillis())
                                .get()));
            }
        }
    }

    /** The calls are paced, since a thread that has slept finds cold caches, as it does in a node. */
    private static long microsEach(Callable<?> call) throws Exception {
        Duration before = cpu();
        for (int i = 0; i < CALLS; i++) {
            call.call();
            Thread.sleep(1);
        }
        return cpu().minus(before).toNanos() / 1000 / CALLS;
    }

    private static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private static Address address(int number) {
        return new Address("127.0.0.1", BASE_PORT + number);
    }
}
