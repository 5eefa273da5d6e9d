package harborwatch.feeds.live;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import harborwatch.client.HarborClient;
import harborwatch.client.RefusedException;
import harborwatch.client.TooLargeException;
import harborwatch.feeds.decode.Signals;
import harborwatch.model.Condition;
import harborwatch.model.DistressLane;
import harborwatch.model.Observations;
import harborwatch.model.alert.Sighting;
import harborwatch.model.alert.Signal;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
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

    /**
     * A call as it is spooled.
     *
     * @param heardMs by the machine's clock, so that its age is true whatever that or the source's clock shows
     * @param leadMs from then to its time, if the machine's clock dated it before the cluster's was known
     */
    record Waiting(
            Call call,
            long heardMs,
            @Nullable Float speedMps,
            @Nullable Long leadMs) {
        boolean isOfCraftOf(Waiting other) {
            return (call.lat() == null || other.call.lat() == null)
                    ? Objects.equals(call.lat(), other.call.lat())
                    : sighting().match(other.sighting()) == Sighting.Match.SAME;
        }

        private Sighting sighting() {
            return call.sighting(speedMps == null ? Float.NaN : speedMps);
        }
    }

    /** The newest of one craft's repeats of one word. */
    private static final class Slot {
        Waiting newest;
        boolean isInFlight;
        boolean wasTried;
        boolean isSpooledOrLogged;
        long triedMs;

        Slot(Waiting first) {
            newest = first;
        }

        boolean cancels() {
            return newest.call.emergency().equals(Call.CANCELLED);
        }
    }

    private record Attempt(Slot slot, Waiting sent) {}

    private final HarborClient client;
    private final Spool spool;
    private final RefusalLog refusals;
    private final InstantSource machine;
    private final ClusterTime time;

    /** The machine's time when none had elapsed. Counting from this, a step of its clock changes no age. */
    private final long originMs;

    private final Object saving = new Object();
    private final ListMultimap<String, Slot> waiting = ArrayListMultimap.create();
    private boolean isSaved = true;

    CallForwarder(HarborClient client, Spool spool, RefusalLog refusals, InstantSource machine, ClusterTime time)
            throws IOException {
        this.client = client;
        this.spool = spool;
        this.refusals = refusals;
        this.machine = machine;
        this.time = time;
        originMs = machine.millis() - time.elapsedMs();
        spool.readCalls().forEach(left -> waiting.put(left.call.word(), new Slot(left)));
    }

    void submit(Signal signal) {
        add(heard(Call.of(signal), nowMs(), null));
    }

    /** For a signal that a slow relay brought with its true time. It is as old as that says. */
    void submitLate(Signal signal, float speedMps) {
        long heardMs = Math.min(nowMs(), signal.saidMs() - time.correctionMs(originMs));
        add(new Waiting(Call.of(signal), heardMs, orNull(speedMps), null));
    }

    /** The same for the signals among some late positions. */
    void submitLate(Observations rows) {
        for (int row = 0; row < rows.size(); row++) {
            Signal signal = signalIn(rows, row);
            if (signal != null) {
                submitLate(signal, rows.speedMps[row]);
            }
        }
    }

    /** For a report that was not saved, and came at that elapsed time. Nothing happens unless it tells of distress. */
    void submit(Observations rows, int row, long elapsedMs) {
        Signal signal = signalIn(rows, row);
        if (signal != null) {
            long saidBeforeMs = rows.time[row] - rows.signalTime(row);
            add(heard(Call.of(signal), originMs + elapsedMs - saidBeforeMs, orNull(rows.speedMps[row])));
        }
    }

    static @Nullable Signal signalIn(Observations rows, int row) {
        return Condition.cancels(rows.condition[row]) || DistressLane.isDistress(rows, row)
                ? Signal.of(rows, row, conditionOf(rows, row), rows.time[row])
                : null;
    }

    private static char conditionOf(Observations rows, int row) {
        char stated = rows.condition[row];
        return Condition.cancels(stated) ? Signals.CANCELLED : Condition.withBeacon(stated, rows.identity[row]);
    }

    private long nowMs() {
        return originMs + time.elapsedMs();
    }

    private static @Nullable Float orNull(float value) {
        return Float.isFinite(value) ? value : null;
    }

    private Waiting heard(Call call, long heardMs, @Nullable Float speedMps) {
        long leadMs = call.time() - heardMs;
        boolean mayBeSlow = !time.wasKnownAt(heardMs - originMs - OwnClock.HELD_MS)
                && OwnClock.gave(leadMs, call.emergency().equals(Call.CANCELLED));
        return new Waiting(call, heardMs, speedMps, mayBeSlow ? leadMs : null);
    }

    /** A slow clock would leave a new call before an old cancellation. */
    private Waiting corrected(Waiting early) {
        if (early.leadMs == null || !time.isKnown()) {
            return early;
        }
        long saidMs = early.heardMs + early.leadMs + time.correctionMs(originMs);
        boolean wasSlow = saidMs - early.call.time() > OwnClock.LEAST_ERROR_MS;
        return new Waiting(wasSlow ? early.call.at(saidMs) : early.call, early.heardMs, early.speedMps, null);
    }

    /** Mere mentions leave room for calls. */
    private synchronized void add(Waiting next) {
        List<Slot> alike = waiting.get(next.call.word());
        Slot own = alike.stream()
                .filter(slot -> slot.newest.isOfCraftOf(next))
                .findFirst()
                .orElse(null);
        int room = next.call.emergency().equals(Call.MENTIONED) ? MOST_WAITING / 2 : MOST_WAITING;
        if (own == null && waiting.size() >= room) {
            refuse(next, "too many calls wait for the cluster");
        } else if (own == null) {
            alike.add(new Slot(next));
            isSaved = false;
        } else if (corrected(own.newest).call.time() < corrected(next).call.time()
                || (next.leadMs != null && own.newest.leadMs == null && own.newest.heardMs < next.heardMs)) {
            own.newest = next;
            isSaved = false;
        }
    }

    synchronized boolean hasUnanswered() {
        return !waiting.isEmpty();
    }

    /** True once all that has been submitted would survive a power cut. What the disk does not take is logged. */
    boolean save() {
        synchronized (saving) {
            List<Waiting> all = new ArrayList<>();
            List<Call> fresh = new ArrayList<>();
            synchronized (this) {
                if (isSaved) {
                    return true;
                }
                isSaved = true;
                long stepMs = machine.millis() - nowMs();
                for (Slot slot : waiting.values()) {
                    Waiting each = slot.newest;
                    all.add(new Waiting(each.call, each.heardMs + stepMs, each.speedMps, each.leadMs));
                    if (!slot.isSpooledOrLogged) {
                        fresh.add(each.call);
                    }
                    slot.isSpooledOrLogged = true;
                }
            }
            if (spool.writeCalls(all)) {
                return true;
            }
            fresh.forEach(call -> log.warn(
                    "spool-full detail=\"a call is only in memory\" call={}",
                    JsonMapper.shared().writeValueAsString(call)));
            synchronized (this) {
                isSaved = false;
            }
            return false;
        }
    }

    /** Sends one request. Several threads should take turns at this, since a request may wait for a shard that is down. */
    void sendSome() throws RefusedException {
        List<Attempt> due = takeDue();
        try {
            if (!due.isEmpty()) {
                post(due);
            }
        } catch (RefusedException e) {
            throw e;
        } catch (IOException | JacksonException e) {
            log.warn("calls wait count={} detail=\"{}\"", due.size(), e.getMessage());
        } finally {
            release(due);
        }
    }

    private void post(List<Attempt> calls) throws IOException {
        JsonMapper json = JsonMapper.shared();
        List<ObjectNode> entries = calls.stream()
                .map(each -> json.<ObjectNode>valueToTree(each.sent.call)
                        .put("age_ms", Math.max(0, nowMs() - each.sent.heardMs)))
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
            postHalves(calls);
        } catch (TooLargeException e) {
            if (calls.size() == 1) {
                throw e;
            }
            postHalves(calls);
        }
    }

    private void postHalves(List<Attempt> calls) throws IOException {
        post(calls.subList(0, calls.size() / 2));
        post(calls.subList(calls.size() / 2, calls.size()));
    }

    /** Those that have waited longest for a try. A cancellation waits for one try of earlier calls, which may be another craft's. */
    private synchronized List<Attempt> takeDue() {
        long nowMs = nowMs();
        waiting.values().forEach(slot -> slot.newest = corrected(slot.newest));
        Map<String, Long> firstMs = waiting.values().stream()
                .filter(slot -> !slot.wasTried)
                .map(slot -> slot.newest.call)
                .collect(Collectors.toMap(call -> String.valueOf(call.identity()), Call::time, Math::min));
        Predicate<Call> isInTurn = call -> !call.emergency().equals(Call.CANCELLED)
                || call.time() <= firstMs.getOrDefault(String.valueOf(call.identity()), Long.MAX_VALUE);
        Map<Boolean, List<Slot>> cancels = waiting.values().stream()
                .filter(slot -> isInTurn.test(slot.newest.call) && !slot.isInFlight && nowMs - slot.triedMs >= RETRY_MS)
                .collect(Collectors.partitioningBy(Slot::cancels));
        // Cancellations wait for a shard that is down, so they go apart from the calls, and take only one sender.
        boolean mayCancel = !cancels.getOrDefault(true, List.of()).isEmpty()
                && waiting.values().stream().noneMatch(slot -> slot.isInFlight && slot.cancels());
        List<Attempt> due = cancels.getOrDefault(mayCancel, List.of()).stream()
                .sorted(Comparator.comparingLong(slot -> slot.triedMs))
                .limit(CALLS_PER_REQUEST)
                .map(slot -> new Attempt(slot, slot.newest))
                .toList();
        due.forEach(each -> each.slot.isInFlight = true);
        return due;
    }

    private synchronized void release(List<Attempt> sent) {
        for (Attempt each : sent) {
            each.slot.isInFlight = false;
            each.slot.wasTried = true;
            each.slot.triedMs = each.sent.equals(each.slot.newest) ? nowMs() : 0;
        }
    }

    private synchronized void settle(Attempt attempt, String outcome) {
        Waiting sent = attempt.sent;
        if (outcome.isEmpty() || outcome.equals("full") || (outcome.equals("over") && sent.leadMs != null)) {
            return;
        }
        if (!List.of("placed", "listed", "over").contains(outcome)) {
            refuse(sent, outcome);
        }
        if (corrected(sent).equals(corrected(attempt.slot.newest))) {
            waiting.remove(sent.call.word(), attempt.slot);
            isSaved = false;
        }
    }

    private void refuse(Waiting refused, String reason) {
        String call = JsonMapper.shared().writeValueAsString(refused.call);
        log.warn("call-refused outcome=\"{}\" call={}", reason, call);
        refusals.addInput("a call was not taken: " + reason, call);
    }
}
