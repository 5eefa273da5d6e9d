package harborwatch.client;

import harborwatch.client.Packet.Part;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Cells;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Refuses rows for overload without sending them. Any of them may repeat a saved report, so the cluster is first asked about
 * their ids, which costs it next to nothing. Thread-safe.
 */
final class Shedding {
    static final String PATH = "/v1/observations/saved";

    private static final int MOST_OPEN_QUESTIONS = 3;
    /** Keeps a question within a node's limits, even if each word has a sensor of its own. */
    private static final int MOST_WORDS = 4_000;

    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private record Shed(Part part, String detail) {}

    private final Nodes nodes;
    private final InstantSource clock;
    private final Consumer<Part> sendRepeats;
    private final Queue<Shed> waiting = new ConcurrentLinkedQueue<>();
    private final Semaphore questions = new Semaphore(MOST_OPEN_QUESTIONS);

    Shedding(Nodes nodes, InstantSource clock, Consumer<Part> sendRepeats) {
        this.nodes = nodes;
        this.clock = clock;
        this.sendRepeats = sendRepeats;
    }

    /** None of the part's rows may be in doubt, and they must fit one request. */
    void add(Part part, String detail) {
        waiting.add(new Shed(part, detail));
    }

    /** For one thread. */
    void ask() {
        while (!waiting.isEmpty() && questions.tryAcquire()) {
            var asked = new ArrayList<Shed>();
            var ids = new ObservationIds();
            while (!waiting.isEmpty() && ids.words() < MOST_WORDS) {
                asked.add(waiting.remove());
                Observations rows = asked.getLast().part.packet().observations;
                asked.getLast().part.rows().forEach(row -> {
                    ids.add(rows.sensor[row], rows.seq[row]);
                    ids.addArea(Thinning.areaOf(Cells.leafAt(rows.latE7[row], rows.lonE7[row])));
                });
            }
            URI node = nodes.choose(null);
            var _ = nodes.sendAsync(() -> question(node, ids), TIMEOUT)
                    .whenComplete((_, _) -> questions.release())
                    .thenAccept(reply -> onReply(asked, reply))
                    .exceptionally(failure -> {
                        nodes.onFailure(node);
                        asked.forEach(shed -> askAgain(shed, node + ": " + failure.getCause()));
                        return null;
                    });
        }
    }

    private HttpRequest question(URI node, ObservationIds ids) {
        return nodes.request(node, PATH)
                .header("Content-Type", ObservationIds.TYPE)
                .POST(HttpRequest.BodyPublishers.ofByteArray(ByteWriter.bytesOf(ids::write)))
                .build();
    }

    private void onReply(List<Shed> asked, HttpResponse<byte[]> reply) {
        if (nodes.isSuccess(reply)) {
            ObservationIds saved = ObservationIds.read(new ByteReader(reply.body()));
            asked.forEach(shed -> settle(shed, saved));
            return;
        }
        IOException failure = ReplyCheck.failure(reply, reply.body());
        if (failure instanceof RefusedException) {
            asked.forEach(shed -> shed.part.packet().result.completeExceptionally(failure));
        } else if (failure instanceof TooLargeException) {
            // Their workers can say as well, and requests to those are cut to size.
            asked.forEach(shed -> sendRepeats.accept(Part.ofRepeats(shed.part.packet(), shed.part.rows())));
        } else {
            throw new UncheckedIOException(failure);
        }
    }

    private void settle(Shed shed, ObservationIds saved) {
        Packet packet = shed.part.packet();
        var repeats = new IntArrayList();
        shed.part.rows().forEach(row -> {
            if (saved.contains(packet.observations.sensor[row], packet.observations.seq[row])) {
                repeats.add(row);
            } else {
                packet.record(row, Verdict.OVERLOAD, shed.detail);
            }
        });
        packet.settled(shed.part.rows().size() - repeats.size());
        if (!repeats.isEmpty()) {
            sendRepeats.accept(Part.ofRepeats(packet, repeats));
        }
    }

    private void askAgain(Shed shed, String cause) {
        Packet packet = shed.part.packet();
        if (packet.isExpired(clock.millis())) {
            shed.part
                    .rows()
                    .forEach(row -> packet.record(row, null, "it was not sent, but may repeat a saved one; " + cause));
            packet.settled(shed.part.rows().size());
        } else {
            waiting.add(shed);
        }
    }
}
