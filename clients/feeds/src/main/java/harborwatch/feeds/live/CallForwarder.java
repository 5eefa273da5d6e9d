package harborwatch.feeds.live;

import harborwatch.client.HarborClient;
import harborwatch.client.RefusedException;
import harborwatch.model.Condition;
import harborwatch.model.DistressLane;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Signal;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Carries the word on distress that is no saved observation. Each stays in the spool until the cluster has answered for it,
 * however long that takes. Thread-safe.
 */
final class CallForwarder {
    private static final Logger log = LoggerFactory.getLogger(CallForwarder.class);
    private static final int CALLS_PER_REQUEST = 50;
    private static final int MOST_WAITING = 20_000;
    private static final long RETRY_MS = 1_000;

    /** {@code heardMs} is by the machine's clock, so that its age is true whatever that or the source's clock shows. */
    record Waiting(Call call, long heardMs) {}

    private final HarborClient client;
    private final Spool spool;
    private final RefusalLog refusals;
    private final InstantSource machine;
    private final Object saving = new Object();
    private final Map<String, Waiting> waiting = new HashMap<>();
    private final Set<String> inFlight = new HashSet<>();
    private final Map<String, Long> triedMs = new HashMap<>();
    private boolean isSaved = true;

    CallForwarder(HarborClient client, Spool spool, RefusalLog refusals, InstantSource machine) throws IOException {
        this.client = client;
        this.spool = spool;
        this.refusals = refusals;
        this.machine = machine;
        spool.readCalls().forEach(left -> waiting.put(left.call.key(), left));
    }

    void submit(Signal signal) {
        add(new Waiting(Call.of(signal), machine.millis()));
    }

    /** For a report that was not saved, and reached the feed so long ago. Nothing happens unless it tells of distress. */
    void submit(Observations rows, int row, long heardAgoMs) {
        boolean cancels = Condition.cancels(rows.condition[row]);
        if (cancels || DistressLane.isDistress(rows, row)) {
            var signal = new Signal(
                    cancels ? Signal.Type.CANCELLATION : Signal.Type.CALL,
                    cancels
                            ? Emergency.NONE
                            : Condition.emergency(Condition.withBeacon(rows.condition[row], rows.identity[row])),
                    rows.sensor[row],
                    Identity.text(rows.identity[row], rows.identityText[row]),
                    rows.signalTime(row),
                    rows.signalTime(row),
                    new Place(rows.latE7[row], rows.lonE7[row], rows.errM[row]),
                    null);
            long saidBeforeMs = rows.time[row] - rows.signalTime(row);
            add(new Waiting(Call.of(signal), machine.millis() - heardAgoMs - saidBeforeMs));
        }
    }

    /** Mere mentions leave room for calls. */
    private synchronized void add(Waiting next) {
        Waiting last = waiting.get(next.call.key());
        int room = next.call.emergency().equals(Call.MENTIONED) ? MOST_WAITING / 2 : MOST_WAITING;
        if (last == null && waiting.size() >= room) {
            refuse(next, "too many calls wait for the cluster");
        } else if (last == null || last.call.time() < next.call.time()) {
            waiting.put(next.call.key(), next);
            isSaved = false;
        }
    }

    synchronized boolean hasUnanswered() {
        return !waiting.isEmpty();
    }

    /** Returns once all that has been submitted would survive a power cut, unless the disk is full. */
    void save() throws IOException {
        synchronized (saving) {
            List<Waiting> all;
            synchronized (this) {
                if (isSaved) {
                    return;
                }
                isSaved = true;
                all = List.copyOf(waiting.values());
            }
            if (!spool.writeCalls(all)) {
                synchronized (this) {
                    isSaved = false;
                }
            }
        }
    }

    /** Sends one request. Several threads should take turns at this, since a request may wait for a shard that is down. */
    void sendSome() throws RefusedException {
        List<Waiting> due = takeDue();
        try {
            if (!due.isEmpty()) {
                post(due);
            }
        } catch (RefusedException e) {
            throw e;
        } catch (IOException e) {
            log.warn("calls wait count={} detail=\"{}\"", due.size(), e.getMessage());
        } finally {
            release(due);
        }
    }

    private void post(List<Waiting> calls) throws IOException {
        JsonMapper json = JsonMapper.shared();
        List<ObjectNode> entries = calls.stream()
                .map(each -> json.<ObjectNode>valueToTree(each.call)
                        .put("age_ms", Math.max(0, machine.millis() - each.heardMs)))
                .toList();
        try {
            byte[] reply = client.postUrgently("/v1/calls", json.writeValueAsBytes(Map.of("calls", entries)));
            JsonNode outcomes = json.readTree(reply).path("outcomes");
            for (int i = 0; i < calls.size(); i++) {
                settle(calls.get(i), outcomes.path(i).asString(""));
            }
        } catch (RefusedException e) {
            if (e.status() != 400) {
                throw e;
            }
            if (calls.size() == 1) {
                settle(calls.getFirst(), "invalid: " + e.getMessage());
                return;
            }
            // One bad call must not take the others with it.
            for (Waiting alone : calls) {
                post(List.of(alone));
            }
        }
    }

    /** Those that have waited longest for a try. A cancellation that overtook its call would leave no trace of that. */
    private synchronized List<Waiting> takeDue() {
        long nowMs = machine.millis();
        Map<String, Long> firstMs = waiting.values().stream()
                .map(Waiting::call)
                .collect(Collectors.toMap(call -> String.valueOf(call.identity()), Call::time, Math::min));
        List<Waiting> due = waiting.values().stream()
                .filter(each -> !each.call.emergency().equals(Call.CANCELLED)
                        || Long.valueOf(each.call.time()).equals(firstMs.get(String.valueOf(each.call.identity()))))
                .filter(each -> !inFlight.contains(each.call.key()) && Math.abs(nowMs - triedMs(each)) >= RETRY_MS)
                .sorted(Comparator.comparingLong(this::triedMs))
                .limit(CALLS_PER_REQUEST)
                .toList();
        due.forEach(each -> inFlight.add(each.call.key()));
        return due;
    }

    private long triedMs(Waiting each) {
        return triedMs.getOrDefault(each.call.key(), 0L);
    }

    private synchronized void release(List<Waiting> sent) {
        sent.forEach(each -> {
            inFlight.remove(each.call.key());
            if (each.equals(waiting.get(each.call.key()))) {
                triedMs.put(each.call.key(), machine.millis());
            }
        });
    }

    private synchronized void settle(Waiting sent, String outcome) {
        if (outcome.isEmpty() || outcome.equals("full")) {
            return;
        }
        if (!List.of("placed", "listed", "over").contains(outcome)) {
            refuse(sent, outcome);
        }
        triedMs.remove(sent.call.key());
        isSaved &= !waiting.remove(sent.call.key(), sent);
    }

    private void refuse(Waiting refused, String reason) {
        String call = JsonMapper.shared().writeValueAsString(refused.call);
        log.warn("call-refused outcome=\"{}\" call={}", reason, call);
        refusals.addInput("a call was not taken: " + reason, call);
    }
}
