package harborwatch.api.alerts;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import harborwatch.api.http.Json;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Where an admin wants alerts sent, from a time on. */
record Webhook(URI url, @Nullable String secret, long sinceMs) {
    /** By name, each as JSON. */
    static final String TABLE = "webhooks";

    /** By name, the time up to which all changes have been delivered. */
    static final String PROGRESS = "webhook-progress";

    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** Its row in {@link #PROGRESS} that says how many nodes, from the lowest up, have failed at their last try. */
    static String failuresKey(String name) {
        return name + "/failing";
    }

    static Webhook decode(String json) {
        return Json.MAPPER.readValue(json, Webhook.class);
    }

    String encode() {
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
