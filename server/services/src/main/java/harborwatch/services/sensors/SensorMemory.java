package harborwatch.services.sensors;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import harborwatch.control.registry.Registry;
import harborwatch.control.registry.Registry.Expected;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Every sensor's habits. One node learns them, and keeps them in the registry, where the others read them and where they
 * outlive restarts. Thread-safe.
 */
public final class SensorMemory {
    public static final String MUTED = "muted-sensors";

    private static final String TABLE = "sensors";

    /** When each was forgotten, for as long as its last report could pass for a new sensor's first. */
    private static final String FORGOTTEN = "forgotten-sensors";

    private static final int MAX_SENSORS = 10_000;
    /** Each change is copied to every node, so one that only says that a sensor still works waits this long. */
    private static final long SAVE_EVERY_MS = Duration.ofMinutes(5).toMillis();

    private static final long NEW_WITHIN_MS = 60_000;

    private final Registry registry;
    private final Map<String, SensorHabits> learnt = new HashMap<>();

    /** The first habits of the sensors that the registry has yet to take, as while the controller is down. */
    private final Map<String, SensorHabits> unsaved = new HashMap<>();

    public SensorMemory(Registry registry) {
        this.registry = registry;
    }

    public synchronized Map<String, SensorHabits> habits(long now) {
        Map<String, SensorHabits> all = new HashMap<>();
        registry.table(TABLE).forEach((sensor, text) -> {
            SensorHabits saved = SensorHabits.decode(text);
            SensorHabits own = learnt.getOrDefault(sensor, saved);
            all.put(sensor, own.lastHeard() >= saved.lastHeard() ? own : saved);
        });
        unsaved.entrySet()
                .removeIf(each ->
                        all.containsKey(each.getKey()) || each.getValue().lastHeard() <= forgottenAt(each.getKey()));
        unsaved.forEach((sensor, first) -> all.put(sensor, learnt.getOrDefault(sensor, first)));
        // What a wrong clock taught is learnt anew.
        all.values().removeIf(habits -> habits.lastHeard() > now + NEW_WITHIN_MS);
        return all;
    }

    public synchronized CompletableFuture<Void> learn(List<SensorHealth> sensors, long now) {
        Map<String, SensorHabits> known = habits(now);
        Map<String, String> table = registry.table(TABLE);
        Map<String, String> puts = new HashMap<>();
        learnt.clear();
        for (SensorHealth health : sensors) {
            String sensor = health.sensor();
            Long heard = health.traffic().lastHeard();
            SensorHabits before = known.get(sensor);
            if (heard == null) {
                continue;
            }
            if (before == null) {
                boolean isNew = now - heard < NEW_WITHIN_MS && heard > forgottenAt(sensor);
                if (isNew
                        && health.traffic().hasSaved()
                        && health.traffic().bursts() > 0
                        && unsaved.size() < MAX_SENSORS) {
                    unsaved.put(sensor, SensorHabits.first(heard));
                    puts.put(sensor, SensorHabits.first(heard).encode());
                }
            } else {
                SensorHabits habits =
                        before.after(heard, health.traffic().bursts(), health.rangeBiasM(), health.bearingBiasDeg());
                learnt.put(sensor, habits);
                if (unsaved.containsKey(sensor)
                        || isNews(habits, SensorHabits.decode(table.getOrDefault(sensor, before.encode())), now)) {
                    puts.put(sensor, habits.encode());
                }
            }
        }
        Set<String> forgotten = known.entrySet().stream()
                .sorted(Comparator.comparingLong(entry -> entry.getValue().lastHeard()))
                .limit(Math.max(0, Sets.union(table.keySet(), puts.keySet()).size() - MAX_SENSORS))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        // A sensor may be forgotten while this is on its way.
        List<Expected> expected = puts.keySet().stream()
                .map(sensor -> new Expected(TABLE, sensor, table.get(sensor)))
                .toList();
        return puts.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : registry.update(TABLE, puts, forgotten, expected);
    }

    /** For a node that leaves the learning to another. */
    public synchronized void dropUnsaved() {
        unsaved.clear();
    }

    private long forgottenAt(String sensor) {
        return Long.parseLong(registry.table(FORGOTTEN).getOrDefault(sensor, "0"));
    }

    /** Until it reports again. */
    public CompletableFuture<Void> forget(String sensor, long now) {
        Set<String> spent = Maps.filterValues(
                        registry.table(FORGOTTEN), time -> Math.abs(now - Long.parseLong(time)) > 2 * NEW_WITHIN_MS)
                .keySet();
        return registry.update(FORGOTTEN, Map.of(sensor, Long.toString(now)), new HashSet<>(spent))
                .thenCompose(_ -> registry.update(TABLE, Map.of(), Set.of(sensor)));
    }

    private static boolean isNews(SensorHabits habits, SensorHabits saved, long now) {
        long unsavedMs = habits.lastHeard() - saved.lastHeard();
        return unsavedMs > SAVE_EVERY_MS
                || (unsavedMs > 0 && now - habits.lastHeard() > habits.silenceMs())
                || Math.abs(habits.silenceMs() - saved.silenceMs()) > saved.silenceMs() / 2;
    }
}
