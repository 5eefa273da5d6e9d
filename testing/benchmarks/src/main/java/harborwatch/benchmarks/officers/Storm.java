package harborwatch.benchmarks.officers;

import harborwatch.checker.SeqTable;
import harborwatch.client.Format;
import harborwatch.client.HarborClient;
import harborwatch.client.Sender;
import harborwatch.client.UpdateBatch;
import harborwatch.client.UpdateQuery;
import harborwatch.client.UpdateReader;
import harborwatch.model.Lineage;
import harborwatch.model.Observations;
import harborwatch.model.UpdateFrame.Updates;
import harborwatch.simulator.LiveSimulation;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.sensor.Packet;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Sends a simulated coast, and learns from the update stream when each version's observations were sent. */
final class Storm implements AutoCloseable {
    private static final int ONE_TRACK_IN = 64;
    private static final long FORGET_AFTER_MS = 40_000;

    private final SeqTable sentAt = new SeqTable();
    /** For the sampled tracks: by version, when each of its observations was sent. */
    private final Map<Long, NavigableMap<Long, List<Long>>> versions = new HashMap<>();

    private final NavigableMap<Long, String> cursorsByTime = new TreeMap<>();
    private final Sender sender;
    private final UpdateReader reader;
    private final LiveSimulation simulation;
    private Histogram sendToSeen = new Histogram(3);

    Storm(HarborClient client, Scenario scenario) throws IOException {
        sender = client.sender(Format.BINARY);
        reader = client.updates(new UpdateQuery(Format.BINARY, true, List.of(), null), this::seen);
        long startMs = System.currentTimeMillis() + LiveSimulation.SET_UP_MS;
        simulation = new LiveSimulation(scenario, startMs, InstantSource.system(), this::send, _ -> {});
    }

    static boolean isSampled(long track) {
        return HashCommon.mix(track) % ONE_TRACK_IN == 0;
    }

    /** The time from send to the update stream, of each observation since the last call. */
    synchronized Histogram takeSendToSeen() {
        Histogram taken = sendToSeen;
        sendToSeen = new Histogram(3);
        sentAt.removeOlderThan(System.currentTimeMillis() - FORGET_AFTER_MS, (_, _, _) -> {});
        return taken;
    }

    /** Records the wait of every observation that a screen first took in by going from one version to another. */
    synchronized void addWaits(Screen.Change change, Histogram waits) {
        NavigableMap<Long, List<Long>> published = versions.getOrDefault(change.track(), new TreeMap<>());
        if (change.to() <= change.from() || !published.containsKey(change.to())) {
            throw new IllegalStateException("a screen went back, or showed what was never published: " + change);
        }
        published
                .subMap(change.from(), false, change.to(), true)
                .values()
                .forEach(sendTimes -> sendTimes.forEach(sentMs -> waits.recordValue(change.atMs() - sentMs)));
    }

    synchronized String cursorAsOf(long timeMs) {
        return Objects.requireNonNull(cursorsByTime.ceilingEntry(timeMs)).getValue();
    }

    @Override
    public void close() {
        simulation.close();
        reader.close();
        sender.close();
    }

    private void send(Packet packet) {
        Observations rows = packet.rows();
        synchronized (this) {
            for (int row = 0; row < rows.size(); row++) {
                if (sentAt.get(rows.sensor[row], rows.seq[row]) == 0) {
                    sentAt.put(rows.sensor[row], rows.seq[row], packet.sendMs(), packet.sendMs());
                }
            }
        }
        var _ = sender.send(rows);
    }

    private synchronized void seen(UpdateBatch batch) {
        long nowMs = System.currentTimeMillis();
        cursorsByTime.put(nowMs, batch.cursor());
        for (Updates updates : batch.updates()) {
            for (int row = 0; row < updates.tracks().size(); row++) {
                if (isSampled(updates.tracks().id(row))) {
                    sendTimes(updates, row);
                }
            }
            Lineage lineage = updates.lineage();
            for (int entry = 0; entry < lineage.size(); entry++) {
                long sentMs = sentAt.get(lineage.sensor(entry), lineage.seq(entry));
                if (sentMs == 0) {
                    continue;
                }
                sendToSeen.recordValue(nowMs - sentMs);
                if (isSampled(updates.tracks().id(lineage.trackRow(entry)))) {
                    sendTimes(updates, lineage.trackRow(entry)).add(sentMs);
                }
            }
        }
    }

    private List<Long> sendTimes(Updates updates, int row) {
        return versions.computeIfAbsent(updates.tracks().id(row), _ -> new TreeMap<>())
                .computeIfAbsent(updates.tracks().version(row), _ -> new ArrayList<>(1));
    }
}
