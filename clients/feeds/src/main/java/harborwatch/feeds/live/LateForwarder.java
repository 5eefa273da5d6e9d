package harborwatch.feeds.live;

import harborwatch.client.HarborClient;
import harborwatch.client.Receipt;
import harborwatch.client.RefusedException;
import harborwatch.feeds.decode.Aid;
import harborwatch.feeds.decode.Recent;
import harborwatch.model.Observations;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a feed's reports to the door for late positions, and with them where the aids to navigation are. Thread-safe. */
final class LateForwarder {
    private static final Logger log = LoggerFactory.getLogger(LateForwarder.class);
    private static final int MOST_AIDS = 20_000;

    private record Waiting(Observations rows, CompletableFuture<Receipt> receipt) {}

    private final HarborClient client;
    private final InstantSource clock;
    private final Queue<Waiting> waiting = new ConcurrentLinkedQueue<>();
    private final Map<String, Aid> aids = new Recent<>(MOST_AIDS);

    LateForwarder(HarborClient client, InstantSource clock) {
        this.client = client;
        this.clock = clock;
    }

    CompletableFuture<Receipt> send(Observations rows) {
        var receipt = new CompletableFuture<Receipt>();
        waiting.add(new Waiting(rows, receipt));
        return receipt;
    }

    synchronized void submit(Aid aid) {
        aids.put(aid.name().identity(), aid);
    }

    /** For one thread. What cannot be delivered now waits for the next call. */
    void flush() throws RefusedException {
        try {
            for (Waiting next = waiting.peek(); next != null; next = waiting.peek()) {
                next.receipt.complete(client.sendLate(next.rows));
                waiting.remove();
            }
        } catch (RefusedException e) {
            throw e;
        } catch (IOException e) {
            log.debug("late-positions wait detail=\"{}\"", e.getMessage());
        }
    }

    /** They are neither spooled nor sent again, since each repeats itself every three minutes. */
    void flushAids() {
        try {
            client.sendLate(takeAids());
        } catch (IOException e) {
            log.debug("aids dropped detail=\"{}\"", e.getMessage());
        }
    }

    private synchronized Observations takeAids() {
        var rows = new Observations();
        aids.forEach((identity, aid) ->
                rows.setIdentity(rows.add(aid.sensor(), 0, clock.millis(), aid.latE7(), aid.lonE7()), identity));
        aids.clear();
        return rows;
    }
}
