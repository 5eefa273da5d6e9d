package harborwatch.clustersim;

import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand.Action;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Signal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;

/** The calls of a story and what officers did to them, against which it judges the published alerts and tracks. */
final class CallLedger {
    static final String ENDED = "a call that nobody closed has no active alert";
    static final String DOUBLED = "a call has two alerts";
    static final String MOVED = "a call is not where it was made";
    static final String HIDDEN = "a call is hidden";
    static final String REVIVED = "a closed call is active";
    static final String INVENTED = "a track that nobody named is in distress";

    private final CommitRecord record;
    private final List<Signal> calls = new ArrayList<>();
    private final Set<Signal> acknowledged = new HashSet<>();
    private final Set<Signal> closed = new HashSet<>();

    CallLedger(CommitRecord record) {
        this.record = record;
    }

    /** It has words of its own, or else an identity of its own. */
    void add(Signal call) {
        calls.add(call);
    }

    int size() {
        return calls.size();
    }

    Optional<Signal> any(Random random) {
        return anyOf(calls, random);
    }

    Optional<Alert> anyActive(Random random) {
        return anyOf(active(), random);
    }

    Optional<Alert> activeAt(Place place) {
        return active().stream().filter(alert -> place.equals(alert.place())).findFirst();
    }

    void noteAction(Action action, Alert seen) {
        calls.stream().filter(call -> shows(seen, call)).forEach((action == Action.CLOSE ? closed : acknowledged)::add);
    }

    void check() {
        for (Signal call : calls) {
            List<Alert> alerts =
                    active().stream().filter(alert -> shows(alert, call)).toList();
            if (closed.contains(call)) {
                require(alerts.isEmpty(), REVIVED, call);
            } else {
                require(!alerts.isEmpty(), ENDED, call);
                require(alerts.size() == 1, DOUBLED, call);
                check(call, alerts.getFirst());
            }
        }
        TrackRows rows = record.tracks.rows();
        for (int row = 0; row < rows.size(); row++) {
            long track = rows.id(row);
            boolean isCalled = calls.stream()
                    .anyMatch(
                            call -> call.track() == track && call.type() == Signal.Type.CALL && !closed.contains(call));
            boolean isRed = Condition.emergency(rows.condition(row)) != Emergency.NONE;
            require(isRed == isCalled, isCalled ? HIDDEN : INVENTED, TrackRows.idText(track));
        }
    }

    private void check(Signal call, Alert alert) {
        require(alert.track() == call.track() && Objects.equals(alert.place(), call.place()), MOVED, call);
        if (call.type() == Signal.Type.CALL) {
            require(alert.acknowledged() == null || acknowledged.contains(call), HIDDEN, call);
            require(!call.isOfficers() || !alert.isStale(), HIDDEN, call);
            boolean gravestLeads = calls.stream()
                    .anyMatch(one -> one.emergency() == alert.emergency() && Objects.equals(one.text(), alert.text()));
            require(gravestLeads, HIDDEN, call);
        }
    }

    private static boolean shows(Alert alert, Signal call) {
        String words = call.text();
        return words == null
                ? Objects.equals(alert.identity(), call.identity())
                : words.equals(alert.text())
                        || alert.notes().stream().anyMatch(note -> note.text().endsWith(words));
    }

    private List<Alert> active() {
        return record.alerts.newest.values().stream().filter(Alert::isActive).toList();
    }

    private static <T> Optional<T> anyOf(List<T> all, Random random) {
        return all.isEmpty() ? Optional.empty() : Optional.of(all.get(random.nextInt(all.size())));
    }

    private void require(boolean holds, String rule, Object about) {
        if (!holds) {
            throw new AssertionError("%s: %s%namong %s".formatted(rule, about, record.alerts.newest.values()));
        }
    }
}
