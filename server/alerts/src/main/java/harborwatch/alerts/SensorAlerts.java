package harborwatch.alerts;

import harborwatch.model.alert.Alert.Origin;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Priority;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Gives each dead sensor one alert, which is active until it is heard again, muted or forgotten. A failing archive gets one too. */
final class SensorAlerts {
    private final Cases cases;
    private final LongSupplier newIds;

    SensorAlerts(Cases cases, LongSupplier newIds) {
        this.cases = cases;
        this.newIds = newIds;
    }

    void followArchive(@Nullable String problem, long nowMs) {
        List<Case> active = cases.matching(one -> one.alert.on == Cause.ARCHIVE && one.isActive());
        if (problem == null) {
            for (Case one : active) {
                one.alert.isActive = false;
                Actions.closeIfDone(one, nowMs);
                cases.touch(one);
            }
        } else if (active.isEmpty()) {
            var alert =
                    new AlertDraft(newIds.getAsLong(), Cause.ARCHIVE, Priority.WARNING, nowMs, new Origin(0, 0, nowMs));
            alert.text = problem.substring(0, Math.min(problem.length(), AlertCommand.LONGEST_TEXT));
            cases.add(new Case(alert));
        }
    }

    void follow(SortedMap<String, Long> dead, long nowMs) {
        var untold = new TreeMap<>(dead);
        for (Case one : cases.matching(one -> one.alert.on == Cause.SENSOR && one.isActive())) {
            one.alert.isActive = untold.remove(String.valueOf(one.alert.sensor)) != null;
            Actions.closeIfDone(one, nowMs);
            cases.touch(one);
        }
        untold.forEach((sensor, heardMs) -> {
            var alert =
                    new AlertDraft(newIds.getAsLong(), Cause.SENSOR, Priority.WARNING, nowMs, new Origin(0, 0, nowMs));
            alert.sensor = sensor;
            alert.text = "It fell silent at %s."
                    .formatted(Instant.ofEpochMilli(heardMs).truncatedTo(ChronoUnit.SECONDS));
            cases.add(new Case(alert));
        });
    }
}
