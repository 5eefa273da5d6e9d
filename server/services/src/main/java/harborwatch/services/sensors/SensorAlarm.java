package harborwatch.services.sensors;

import harborwatch.model.alert.AlertCommand.DeadSensors;
import harborwatch.services.sensors.FeedHealth.Trouble;
import harborwatch.stream.gateway.AlertDesk;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells the alerts which sensors and feeds are dead. Thread-safe. */
public final class SensorAlarm {
    /** How often the sensors must be reviewed. */
    public static final long WATCH_MS = 5_000;

    /** In a storm, sound feeds fall silent for up to 40 s. */
    public static final long DEAD_AFTER_MS = 45_000;

    /** Two of a feed's intervals. */
    private static final long REPORTED_WITHIN_MS = 10_000;

    /** A node takes with it what it has heard since it was last asked. */
    private static final long LOST_WITH_A_NODE_MS = WATCH_MS + 1_000;

    private final AlertDesk desk;
    private final NavigableSet<Long> lossesMs = new TreeSet<>();
    private long listenedMs;
    private long listeningSinceMs;

    public SensorAlarm(AlertDesk desk) {
        this.desk = desk;
    }

    /** Call it regularly on every node. After an outage or a leap of the clock, all sensors seem to have been silent. */
    public synchronized void noteListening(long nowMs) {
        listeningSinceMs = Math.abs(nowMs - listenedMs) > 3 * WATCH_MS ? nowMs : listeningSinceMs;
        listenedMs = nowMs;
    }

    /** This node cannot hear most of the others. */
    public synchronized void noteDeaf(long nowMs) {
        listeningSinceMs = nowMs;
    }

    /** Some node does not answer, or has only just started. */
    public synchronized void noteLoss(long nowMs) {
        lossesMs.removeIf(atMs -> Math.abs(nowMs - atMs) > 2 * DEAD_AFTER_MS);
        lossesMs.add(nowMs - nowMs % WATCH_MS + WATCH_MS);
    }

    /** Each call says all, so one that fails needs no repeat. */
    public void tell(Stream<SensorHealth> silent, Map<String, SensorHealth> all, List<FeedHealth> feeds, long nowMs) {
        if (!hasListenedLongEnough(nowMs)) {
            return;
        }
        var lastHeard = new TreeMap<String, Long>();
        silent.filter(sensor -> isSurelyDead(nowMs - silenceOf(sensor), nowMs))
                .forEach(sensor -> lastHeard.put(sensor.sensor(), nowMs - silenceOf(sensor)));
        var reasons = new TreeMap<String, String>();
        // One cause has one alert: that of its only sensor, or else its own in place of those of the sensors that it
        // has silenced.
        for (Trouble trouble :
                feeds.stream().flatMap(feed -> feed.troubles().stream()).toList()) {
            List<String> silenced = trouble.sensors().stream()
                    .filter(sensor -> silenceOf(all.get(sensor)) >= trouble.forMs() - REPORTED_WITHIN_MS)
                    .toList();
            silenced.forEach(lastHeard::remove);
            String name = trouble.sensors().size() == 1 && silenced.size() == 1 ? silenced.getFirst() : trouble.name();
            lastHeard.put(name, nowMs - trouble.forMs());
            reasons.put(
                    name, "%s is %s.".formatted(name.equals(trouble.name()) ? "It" : trouble.name(), trouble.state()));
        }
        lastHeard.values().removeIf(heardMs -> nowMs - heardMs <= DEAD_AFTER_MS);
        var _ = desk.submit(List.of(new DeadSensors(lastHeard, reasons)));
    }

    /** A loss that comes later changes nothing, so that no alert is taken back. */
    private synchronized boolean isSurelyDead(long heardMs, long nowMs) {
        return nowMs - heardMs > DEAD_AFTER_MS + LOST_WITH_A_NODE_MS
                || lossesMs.subSet(heardMs, heardMs + DEAD_AFTER_MS).isEmpty();
    }

    private synchronized boolean hasListenedLongEnough(long nowMs) {
        return nowMs - listeningSinceMs >= DEAD_AFTER_MS;
    }

    private static long silenceOf(@Nullable SensorHealth sensor) {
        return sensor == null ? 0 : Objects.requireNonNullElse(sensor.silentMs(), 0L);
    }
}
