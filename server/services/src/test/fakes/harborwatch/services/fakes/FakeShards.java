package harborwatch.services.fakes;

import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Priority;
import harborwatch.picture.alerts.AlertCursor;
import harborwatch.picture.alerts.AlertLines;
import harborwatch.picture.alerts.AlertList;
import harborwatch.picture.alerts.AlertSource;
import harborwatch.picture.port.Subscriber;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/** The alerts that the shards have, as the test sets them. */
public final class FakeShards implements AlertSource {
    public final List<Alert> alerts = new CopyOnWriteArrayList<>();

    public static Alert closedAt(long id, long timeMs) {
        var draft = new AlertDraft(id, Cause.SENSOR, Priority.CAUTION, timeMs - 10, new Alert.Origin(0, 1, timeMs));
        draft.closed = new Alert.Mark("north-desk", timeMs);
        return draft.toAlert();
    }

    @Override
    public CompletableFuture<AlertList> read(Predicate<Alert> isWanted) {
        return CompletableFuture.completedFuture(
                new AlertList(alerts.stream().filter(isWanted).toList(), List.of(), List.of(), ""));
    }

    @Override
    public void subscribe(AlertCursor after, AlertLines lines, Subscriber subscriber) {
        throw new AssertionError("nothing here streams");
    }
}
