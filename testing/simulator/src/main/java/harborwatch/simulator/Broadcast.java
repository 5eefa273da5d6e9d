package harborwatch.simulator;

import harborwatch.client.Receipt;
import harborwatch.client.Sender;
import harborwatch.model.Verdict;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.sensor.Packet;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Sends simulated coasts to a cluster over its public interface, from now until it is closed. */
public final class Broadcast implements AutoCloseable {
    private final Sender sender;
    private final Map<String, Long> answers = new TreeMap<>();
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final List<LiveSimulation> coasts;

    /** The caller closes the sender afterwards. */
    public Broadcast(List<Scenario> scenarios, Sender sender, InstantSource clock) {
        this.sender = sender;
        long startMs = clock.millis() + LiveSimulation.SET_UP_MS;
        coasts = scenarios.stream()
                .map(scenario -> new LiveSimulation(scenario, startMs, clock, this::send, _ -> {}))
                .toList();
    }

    /** How many observations got each verdict so far, by its name; "unknown" counts those that got none. */
    public synchronized Map<String, Long> answers() {
        return new TreeMap<>(answers);
    }

    /** Completes if the cluster turns the sender away for good, as for a bad token. */
    public CompletableFuture<Throwable> failure() {
        return failure;
    }

    @Override
    public void close() {
        coasts.forEach(LiveSimulation::close);
    }

    private void send(Packet packet) {
        var _ = sender.send(packet.rows()).thenAccept(this::count).exceptionally(refusal -> {
            failure.complete(refusal.getCause());
            return null;
        });
    }

    private synchronized void count(Receipt receipt) {
        answers.merge(Verdict.SAVED.label(), (long) receipt.saved(), Long::sum);
        for (int row = 0; row < receipt.size(); row++) {
            Verdict verdict = receipt.verdict(row);
            if (verdict != Verdict.SAVED) {
                answers.merge(verdict == null ? "unknown" : verdict.label(), 1L, Long::sum);
            }
        }
    }
}
