package harborwatch.api.alerts;

import harborwatch.api.access.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.model.Emergency;
import harborwatch.model.Names;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.PublishedAlert;
import harborwatch.picture.alerts.AlertList;
import harborwatch.picture.alerts.AlertSource;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/emergencies}: the calls that still hold, by track. */
public final class EmergencyEndpoint implements Endpoints {
    private static final int MOST_LISTED = 1_000;

    private record Call(
            @Nullable String track,
            String alert,
            @Nullable String emergency,
            long time,
            long episode,
            @Nullable String identity,
            @Nullable String name,
            @Nullable Double lat,
            @Nullable Double lon) {}

    private record Reply(int count, List<Call> emergencies, List<Call> unplaced, List<Integer> missingShards) {}

    private final AlertSource alerts;
    private final AlertJson json;

    public EmergencyEndpoint(AlertSource alerts, Names names) {
        this.alerts = alerts;
        json = new AlertJson(names);
    }

    @Override
    public void addTo(Routes routes) {
        routes.get(
                "/v1/emergencies",
                Access.READ,
                request -> Replies.whileWanted(
                        request,
                        alerts.read(EmergencyEndpoint::holds),
                        found -> Replies.json(request, replyOf(found))));
    }

    private static boolean holds(Alert alert) {
        return alert.emergency() != Emergency.NONE && alert.isActive() && !alert.isLost() && !alert.isClosed();
    }

    private Reply replyOf(AlertList found) {
        var newestByTrack = found.alerts().stream()
                .filter(alert -> alert.track() != 0)
                .collect(Collectors.toMap(
                        Alert::track, alert -> alert, (one, other) -> one.raisedMs() > other.raisedMs() ? one : other));
        return new Reply(
                newestByTrack.size(),
                oldestFirst(newestByTrack.values().stream()),
                oldestFirst(found.alerts().stream().filter(alert -> alert.track() == 0)),
                found.missingShards());
    }

    private List<Call> oldestFirst(Stream<Alert> found) {
        return found.sorted(Comparator.comparingLong(Alert::raisedMs))
                .limit(MOST_LISTED)
                .map(this::callOf)
                .toList();
    }

    private Call callOf(Alert alert) {
        PublishedAlert its = json.published(alert);
        return new Call(
                its.track(),
                its.alert(),
                its.emergency(),
                its.raised(),
                its.raised(),
                its.identity(),
                its.name(),
                its.lat(),
                its.lon());
    }
}
