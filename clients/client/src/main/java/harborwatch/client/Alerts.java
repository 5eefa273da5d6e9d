package harborwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.model.alert.PublishedAlert;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** A cluster's alerts. An action that is refused throws a {@link RefusedException}; after any other failure it may be repeated. */
public final class Alerts {
    /** A node sends a cursor four times a second. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    /**
     * A list, or a piece of the stream.
     *
     * @param cursor from which {@link #follow} gives exactly what comes after this
     * @param missingShards those whose alerts cannot be had now
     */
    public record Batch(List<PublishedAlert> alerts, String cursor, List<Integer> missingShards) {}

    private final HarborClient client;
    private final Nodes nodes;

    Alerts(HarborClient client, Nodes nodes) {
        this.client = client;
        this.nodes = nodes;
    }

    /** Those that are not closed, the most urgent first. */
    public Batch open() throws IOException {
        return JSON.readValue(client.get("/v1/alerts"), Batch.class);
    }

    /** Those that were open at some time in a span, as they are now. */
    public Batch openBetween(long fromMs, long toMs) throws IOException {
        return JSON.readValue(client.get("/v1/alerts?from=" + fromMs + "&to=" + toMs), Batch.class);
    }

    /** Hands over each version after a cursor once, from node to node. Close it before the client. */
    public Follower follow(String cursor, Consumer<Batch> consumer) throws IOException {
        return new Follower(nodes, new Source(cursor, consumer), PATIENCE);
    }

    /** Returns the alert as it then is. The status is 409 if it has become graver since the version that was seen. */
    public PublishedAlert acknowledge(PublishedAlert seen, @Nullable String note) throws IOException {
        return act("acknowledge", seen, note);
    }

    /** Like {@link #acknowledge}. */
    public PublishedAlert close(PublishedAlert seen, @Nullable String note) throws IOException {
        return act("close", seen, note);
    }

    public PublishedAlert note(PublishedAlert seen, String note) throws IOException {
        return act("note", seen, note);
    }

    private PublishedAlert act(String action, PublishedAlert seen, @Nullable String note) throws IOException {
        var body = new HashMap<String, Object>();
        body.put("action", action);
        body.put("version", seen.version());
        if (note != null) {
            body.put("note", note);
        }
        String path = "/v1/alerts/" + URLEncoder.encode(seen.alert(), UTF_8);
        return JSON.readValue(client.postUrgently(path, JSON.writeValueAsBytes(body)), PublishedAlert.class);
    }

    private static final class Source implements Follower.Source {
        private final Consumer<Batch> consumer;
        private String cursor;

        Source(String cursor, Consumer<Batch> consumer) {
            this.cursor = cursor;
            this.consumer = consumer;
        }

        @Override
        public String path() {
            return "/v1/alerts/stream?after=" + URLEncoder.encode(cursor, UTF_8);
        }

        @Override
        public Follower.Messages read(InputStream stream) {
            var lines = new BufferedReader(new InputStreamReader(stream, UTF_8));
            return () -> {
                Batch batch = nextBatch(lines);
                return new Follower.Message(0, () -> {
                    consumer.accept(batch);
                    cursor = batch.cursor;
                });
            };
        }

        private static Batch nextBatch(BufferedReader lines) throws IOException {
            var alerts = new ArrayList<PublishedAlert>();
            for (String text = lines.readLine(); text != null; text = lines.readLine()) {
                JsonNode line = JSON.readTree(text);
                if (line.has("cursor")) {
                    List<Integer> missing = line.path("missing_shards")
                            .valueStream()
                            .map(JsonNode::asInt)
                            .toList();
                    return new Batch(alerts, line.path("cursor").asString(), missing);
                }
                alerts.add(JSON.treeToValue(line, PublishedAlert.class));
            }
            throw new EOFException("the stream of alerts has ended");
        }
    }
}
