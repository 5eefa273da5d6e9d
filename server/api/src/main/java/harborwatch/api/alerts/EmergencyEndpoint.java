package harborwatch.api.alerts;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.model.Names;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.PublishedAlert;
import harborwatch.picture.alerts.AlertList;
import harborwatch.picture.alerts.AlertSource;
import harborwatch.services.alerts.AlertJson;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/emergencies}: the calls that still hold, by track. */
public final class EmergencyEndpoint implements Endpoints {
    private static final int MOST_LISTED = 1_000;

    private static final Comparator<Alert> MOST_IN_NEED_FIRST = Comparator.comparing(
                    (Alert alert) -> alert.acknowledged() != null)
            .thenComparing(Comparator.comparingLong(Alert::raisedMs).reversed());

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

    private record Reply(
            int count, List<Call> emergencies, List<Call> unplaced, int omitted, List<Integer> missingShards) {}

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
                        alerts.read(Alert::isStandingEmergency),
                        found -> Replies.json(request, replyOf(found))));
    }

    private static boolean isPlaced(Alert alert) {
        return alert.track() != 0 && !alert.isLost();
    }

    private Reply replyOf(AlertList found) {
        var newestByTrack = found.alerts().stream()
                .filter(EmergencyEndpoint::isPlaced)
                .collect(Collectors.toMap(
                        Alert::track, alert -> alert, (one, other) -> one.raisedMs() > other.raisedMs() ? one : other));
        List<Alert> unplaced =
                found.alerts().stream().filter(alert -> !isPlaced(alert)).toList();
        return new Reply(
                newestByTrack.size(),
                listOf(newestByTrack.values()),
                listOf(unplaced),
                Math.max(0, newestByTrack.size() - MOST_LISTED) + Math.max(0, unplaced.size() - MOST_LISTED),
                found.missingShards());
    }

    /** The oldest first. If there are too many, the sensor with the most gives way. */
    private List<Call> listOf(Collection<Alert> found) {
        record Turn(Alert alert, int ofItsSensor) {}
        var turns = new ArrayList<Turn>();
        Multiset<String> sensors = HashMultiset.create();
        for (Alert alert : found.stream().sorted(MOST_IN_NEED_FIRST).toList()) {
            turns.add(new Turn(alert, sensors.add(String.valueOf(alert.sensor()), 1)));
        }
        return turns.stream()
                .sorted(Comparator.comparingInt(Turn::ofItsSensor))
                .limit(MOST_LISTED)
                .map(Turn::alert)
                .sorted(Comparator.comparingLong(Alert::raisedMs))
                .map(this::callOf)
                .toList();
    }

    private Call callOf(Alert alert) {
        PublishedAlert its = json.published(alert);
        return new Call(
                isPlaced(alert) ? its.track() : null,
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
