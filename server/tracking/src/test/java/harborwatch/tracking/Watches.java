package harborwatch.tracking;

import harborwatch.alerts.Turn;
import harborwatch.alerts.Watch;
import harborwatch.alerts.patrol.Beat;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertRows;
import harborwatch.model.alert.Fleet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The alerts beside each of a {@link Desk}'s trackers, with their rows carried between them as shards do. */
final class Watches {
    /** The newest version of each alert that was ever raised. */
    final Map<Long, Alert> alerts = new TreeMap<>();

    private final List<Tables> tables = new ArrayList<>();
    private final List<Watch> watches = new ArrayList<>();
    private long lastId;
    private long steppedMs;

    Watches(int count) {
        for (int number = 0; number < count; number++) {
            tables.add(new Tables(List.of()));
            watches.add(newWatch(number));
        }
    }

    void failOver(int number, TrackRows tracks) {
        watches.set(number, newWatch(number));
        watches.get(number).resume(tracks);
    }

    /** Returns the delivery of the rows that leave. */
    Runnable step(int number, Step step, Fleet fleet, long nowMs) {
        steppedMs = nowMs;
        Tables own = tables.get(number);
        own.follow(step.changes(), step.successions());
        var turn = new Turn(nowMs, nowMs, step.changes(), step.observations(), step.successions(), List.of(), 0);
        var _ = watches.get(number).step(turn, fleet);

        var leaving = new ArrayList<Map.Entry<Integer, TableRow>>();
        step.handoffs()
                .forEach((to, handoff) -> IntStream.range(0, handoff.tracks().size())
                        .forEach(row ->
                                own.onTrack(handoff.tracks().id(row)).forEach(one -> leaving.add(Map.entry(to, one)))));
        own.changed().stream()
                .filter(row -> row.shard() != TableRow.NO_SHARD && row.shard() != number)
                .forEach(row -> leaving.add(Map.entry(row.shard(), row)));
        leaving.forEach(entry -> own.release(entry.getValue().key()));
        AlertRows.in(own.takeChanges().puts()).forEach(alert -> alerts.put(alert.id(), alert));
        return () -> leaving.forEach(entry -> tables.get(entry.getKey()).adopt(entry.getValue()));
    }

    private Watch newWatch(int number) {
        return new Watch(
                number, tables.get(number), steppedMs, tables::size, () -> ++lastId, _ -> true, Beat.WITHOUT_RULES);
    }
}
