package harborwatch.services.alerts;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.primitives.Bytes;
import harborwatch.model.Identity;
import harborwatch.model.Name;
import harborwatch.model.Names;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.PublishedAlert;
import harborwatch.picture.alerts.AlertLines;
import harborwatch.services.Json;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes alerts for clients, each with its craft's name. Thread-safe. */
public final class AlertJson implements AlertLines {
    private record CursorLine(
            String cursor,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> missingShards,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> skipped) {}

    private final Names names;

    /** All the streams that keep up get the same object within a moment, so it is written once. */
    private final LoadingCache<Alert, byte[]> lines = CacheBuilder.newBuilder()
            .weakKeys()
            .maximumSize(5_000)
            .expireAfterWrite(Duration.ofSeconds(2))
            .build(CacheLoader.from(alert -> lineOf(published(alert))));

    public AlertJson(Names names) {
        this.names = names;
    }

    public PublishedAlert published(Alert alert) {
        return published(alert, names);
    }

    /** With the names of the time when it was raised. */
    public PublishedAlert recalled(Alert alert) {
        return published(alert, identity -> names.findAt(identity, alert.raisedMs()));
    }

    private static PublishedAlert published(Alert alert, Names names) {
        return PublishedAlert.of(alert, titleOf(alert.identity(), names), titleOf(alert.otherIdentity(), names));
    }

    @Override
    public byte[] alert(Alert alert) {
        return lines.getUnchecked(alert);
    }

    @Override
    public byte[] cursor(String text, List<Integer> missingShards, Set<Long> skipped) {
        return lineOf(new CursorLine(
                text, missingShards, skipped.stream().map(TrackRows::idText).toList()));
    }

    private static byte[] lineOf(Object value) {
        return Bytes.concat(Json.MAPPER.writeValueAsBytes(value), new byte[] {'\n'});
    }

    private static @Nullable String titleOf(@Nullable String identity, Names names) {
        Name name = identity == null ? null : names.find(Identity.keyOf(identity));
        return name == null ? null : name.name() == null ? name.callsign() : name.name();
    }
}
