package harborwatch.alerts;

import harborwatch.model.alert.Alert.Origin;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Priority;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gives each dead sensor one alert, which is active until it is heard again, muted or forgotten. A failing archive gets one too. */
final class SensorAlerts {
    /** One more alert counts the sensors beyond these. */
    private static final int MOST_ACTIVE = 500;

    private static final int MOST_NAMED = 5;
    /** No sensor or token has this name, so no call is counted in that alert. */
    private static final String SOURCE_OF_THE_REST = "\n";

    private final Cases cases;
    private final LongSupplier newIds;

    SensorAlerts(Cases cases, LongSupplier newIds) {
        this.cases = cases;
        this.newIds = newIds;
    }

    void followArchive(@Nullable String problem, long nowMs) {
        List<Case> active = cases.matching(one -> one.alert.on == Cause.ARCHIVE && one.isActive());
        if (problem == null) {
            active.forEach(one -> end(one, nowMs));
        } else if (active.isEmpty()) {
            var alert =
                    new AlertDraft(newIds.getAsLong(), Cause.ARCHIVE, Priority.WARNING, nowMs, new Origin(0, 0, nowMs));
            alert.text = problem.substring(0, Math.min(problem.length(), AlertCommand.LONGEST_TEXT));
            cases.add(new Case(alert));
        }
    }

    void follow(AlertCommand.DeadSensors dead, long nowMs) {
        var untold = new TreeMap<>(dead.lastHeardMs());
        Case rest = null;
        int active = 0;
        for (Case one : cases.matching(one -> one.alert.on == Cause.SENSOR && one.isActive())) {
            if (one.isStorm() && rest == null) {
                rest = one;
            } else if (untold.remove(String.valueOf(one.alert.sensor)) == null) {
                end(one, nowMs);
            } else {
                active++;
            }
        }
        for (; active < MOST_ACTIVE && !untold.isEmpty(); active++) {
            Map.Entry<String, Long> sensor = untold.pollFirstEntry();
            AlertDraft alert = raise(nowMs).alert;
            alert.sensor = sensor.getKey();
            alert.text = "It fell silent at %s. %s"
                    .formatted(Raiser.dateOf(sensor.getValue()), dead.reasons().getOrDefault(sensor.getKey(), ""))
                    .strip();
        }
        if (!untold.isEmpty()) {
            count(untold, rest == null ? raise(nowMs) : rest, nowMs);
        } else if (rest != null) {
            end(rest, nowMs);
        }
    }

    private void count(Map<String, Long> untold, Case rest, long nowMs) {
        if (untold.size() > rest.alert.count) {
            rest.soundAgain(nowMs);
        }
        rest.source = SOURCE_OF_THE_REST;
        rest.alert.count = untold.size();
        rest.alert.text = untold.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(MOST_NAMED)
                .map(Map.Entry::getKey)
                .collect(
                        Collectors.joining(", ", "More sensors are silent than can have alerts. The latest are ", "."));
        cases.touch(rest);
    }

    private Case raise(long nowMs) {
        var raised = new Case(
                new AlertDraft(newIds.getAsLong(), Cause.SENSOR, Priority.WARNING, nowMs, new Origin(0, 0, nowMs)));
        cases.add(raised);
        return raised;
    }

    private void end(Case one, long nowMs) {
        one.alert.isActive = false;
        Actions.closeIfDone(one, nowMs);
        cases.touchLazily(one);
    }
}
