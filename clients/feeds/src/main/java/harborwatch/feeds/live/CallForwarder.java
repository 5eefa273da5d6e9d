package harborwatch.feeds.live;

import harborwatch.client.HarborClient;
import harborwatch.client.RefusedException;
import harborwatch.feeds.decode.Recent;
import harborwatch.model.UnplacedCall;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Passes on the calls that the feed has no position for, and offers each again until its craft has a track. A cancellation
 * is offered for as long as another feed may still bring the call that it ended. Thread-safe.
 */
final class CallForwarder {
    private static final Logger log = LoggerFactory.getLogger(CallForwarder.class);
    private static final int CALLS_PER_REQUEST = 50;
    private static final long OFFER_EVERY_MS = 2_000;
    private static final long RETRY_MS = 1_000;
    private static final long CANCEL_EVERY_MS = 4_000;

    private enum Stage {
        UNSENT,
        OPEN,
        /** It was said to be over, perhaps only because our clock is slow. So it is offered by its age alone. */
        DOUBTED,
        DONE
    }

    /** {@code heardMs} is by the machine's clock, which a receiver on this machine may have dated the call by. */
    private record Offer(UnplacedCall call, long heardMs, Stage stage, long dueMs) {
        Offer next(Stage nextStage, long nextDueMs) {
            return new Offer(call, heardMs, nextStage, nextDueMs);
        }
    }

    private final HarborClient client;
    private final InstantSource clock;
    private final InstantSource machine;
    private final Map<String, Offer> offers = new Recent<>(10_000);

    CallForwarder(HarborClient client, InstantSource clock, InstantSource machine) {
        this.client = client;
        this.clock = clock;
        this.machine = machine;
    }

    /** Keeps only a craft's last word. */
    synchronized void submit(UnplacedCall call) {
        var heard = new UnplacedCall(
                call.sensor(), call.identity(), call.emergency(), Math.min(call.timeMs(), clock.millis()));
        Offer last = offers.get(call.identity());
        if (clock.millis() - heard.timeMs() > UnplacedCall.LIFE_MS) {
            log.warn("call-without-position identity=\"{}\" outcome=\"too old\"", call.identity());
        } else if (last == null || last.call.timeMs() <= heard.timeMs()) {
            long dueMs = last != null && last.call.emergency() == call.emergency() ? last.dueMs : 0;
            offers.put(
                    call.identity(), new Offer(heard, Math.min(call.timeMs(), machine.millis()), Stage.UNSENT, dueMs));
        }
    }

    synchronized boolean hasUnsent() {
        return offers.values().stream()
                .anyMatch(offer -> offer.stage == Stage.UNSENT || (offer.stage == Stage.DOUBTED && offer.dueMs == 0));
    }

    /** What cannot be delivered now waits for the next time. */
    void flushCalls() {
        flush(false);
    }

    /** Call it from a thread of its own, since a cancellation may wait for a shard that is down, and no call must. */
    void flushCancellations() {
        flush(true);
    }

    private void flush(boolean cancellations) {
        List<Offer> due = due(cancellations);
        if (due.isEmpty()) {
            return;
        }
        try {
            byte[] body = JsonMapper.shared()
                    .writeValueAsBytes(
                            Map.of("calls", due.stream().map(this::toJson).toList()));
            JsonNode outcomes = JsonMapper.shared()
                    .readTree(client.postUrgently("/v1/calls", body))
                    .path("outcomes");
            for (int i = 0; i < due.size(); i++) {
                settle(due.get(i), outcomes.path(i).asString(""));
            }
        } catch (RefusedException e) {
            due.forEach(offer -> settle(offer, "refused: " + e.getMessage()));
        } catch (IOException e) {
            log.warn("calls wait count={} detail=\"{}\"", due.size(), e.getMessage());
            due.forEach(this::putLast);
        }
    }

    /** Calls that the cluster has no room for must not hold up the others. */
    private synchronized void putLast(Offer sent) {
        offers.replace(sent.call.identity(), sent, sent.next(sent.stage, clock.millis() + RETRY_MS));
    }

    private synchronized List<Offer> due(boolean cancellations) {
        long nowMs = clock.millis();
        offers.values().removeIf(offer -> nowMs - offer.call.timeMs() > UnplacedCall.LIFE_MS);
        return offers.values().stream()
                .filter(offer ->
                        offer.stage != Stage.DONE && offer.dueMs <= nowMs && offer.call.cancels() == cancellations)
                .sorted(Comparator.comparingLong(Offer::dueMs))
                .limit(CALLS_PER_REQUEST)
                .toList();
    }

    private synchronized void settle(Offer sent, String outcome) {
        UnplacedCall call = sent.call;
        if (!call.cancels() && outcome.equals("over") && sent.stage != Stage.DOUBTED) {
            offers.replace(call.identity(), sent, sent.next(Stage.DOUBTED, 0));
            return;
        }
        if ((sent.stage == Stage.UNSENT || (sent.stage == Stage.DOUBTED && sent.dueMs == 0))
                && !(call.cancels() && outcome.equals("over"))
                && (sent.dueMs == 0 || !List.of("placed", "listed").contains(outcome))) {
            log.warn("call-without-position identity=\"{}\" outcome=\"{}\"", call.identity(), outcome);
        }
        boolean isOpen = (call.cancels() ? List.of("over") : List.of("listed", "full")).contains(outcome);
        long dueMs = clock.millis() + (call.cancels() ? CANCEL_EVERY_MS : OFFER_EVERY_MS);
        Stage open = sent.stage == Stage.DOUBTED ? Stage.DOUBTED : Stage.OPEN;
        offers.replace(call.identity(), sent, sent.next(isOpen ? open : Stage.DONE, dueMs));
    }

    private JsonNode toJson(Offer offer) {
        UnplacedCall call = offer.call;
        ObjectNode json = JsonMapper.shared()
                .createObjectNode()
                .put("sensor", call.sensor())
                .put("identity", call.identity())
                .put(
                        "emergency",
                        call.cancels() ? "cancelled" : call.emergency().label())
                .put("age_ms", Math.clamp(machine.millis() - offer.heardMs, 0, Integer.MAX_VALUE));
        return offer.stage == Stage.DOUBTED ? json : json.put("time", call.timeMs());
    }
}
