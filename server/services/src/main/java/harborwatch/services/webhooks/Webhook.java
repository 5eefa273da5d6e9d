package harborwatch.services.webhooks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import harborwatch.services.Json;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Where an admin wants alerts sent, from a time on. */
public record Webhook(URI url, @Nullable String secret, long sinceMs) {
    /** By name, each as JSON. */
    public static final String TABLE = "webhooks";

    /** By name, the time up to which all changes have been delivered. */
    public static final String PROGRESS = "webhook-progress";

    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** Its row in {@link #PROGRESS} that says how many nodes, from the lowest up, have failed at their last try. */
    public static String failuresKey(String name) {
        return name + "/failing";
    }

    public static Webhook decode(String json) {
        return Json.MAPPER.readValue(json, Webhook.class);
    }

    public String encode() {
        return Json.MAPPER.writeValueAsString(this);
    }

    HttpRequest requestWith(byte[] body) {
        HttpRequest.Builder request = HttpRequest.newBuilder(url)
                .timeout(PATIENCE)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofByteArray(body));
        if (secret != null) {
            request.header(
                    "Harbor-Signature",
                    "sha256=" + Hashing.hmacSha256(secret.getBytes(UTF_8)).hashBytes(body));
        }
        return request.build();
    }

    /** Its path often holds a key too. */
    @Override
    public String toString() {
        return url.getScheme() + "://" + url.getHost();
    }
}
