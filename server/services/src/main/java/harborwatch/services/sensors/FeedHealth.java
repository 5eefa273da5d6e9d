package harborwatch.services.sensors;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A feed's last word on itself, as in {@code GET /v1/feeds}.
 *
 * @param silentMs how old that word is
 */
public record FeedHealth(
        String feed, long saved, long waiting, long refused, List<Source> sources, long silentMs, boolean muted) {
    /** It begins a feed's name, and so the {@code sensor} of its alerts. */
    public static final String PREFIX = "feed:";

    /** A feed reports every 5 s. */
    private static final long MISSING_AFTER_MS = 20_000;

    /** With a fault, {@code faultMs} says for how long it has given nothing of use. */
    public record Source(
            String source,
            long reports,
            long undecodable,
            long silentMs,
            List<String> sensors,
            @Nullable String fault,
            @Nullable Long faultMs) {}

    /** A missing feed or a failing source, with the sensors whose reports it has carried. */
    record Trouble(String name, String state, long forMs, List<String> sensors) {}

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public boolean isMissing() {
        return silentMs > MISSING_AFTER_MS;
    }

    FeedHealth aged(long ageMs, boolean isMuted) {
        return new FeedHealth(feed, saved, waiting, refused, sources, ageMs, isMuted);
    }

    List<Trouble> troubles() {
        if (muted) {
            return List.of();
        }
        if (isMissing()) {
            List<String> all = sources.stream()
                    .flatMap(one -> one.sensors.stream())
                    .distinct()
                    .toList();
            return List.of(new Trouble(feed, "missing: stopped, or cut off from the cluster", silentMs, all));
        }
        return sources.stream()
                .<Trouble>mapMulti((one, troubles) -> {
                    if (one.fault != null && one.faultMs != null) {
                        troubles.accept(new Trouble(feed + " " + one.source, one.fault, one.faultMs, one.sensors));
                    }
                })
                .toList();
    }
}
