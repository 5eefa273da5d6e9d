package harborwatch.checker.flood;

import harborwatch.checker.live.Access;
import harborwatch.client.HarborClient;
import harborwatch.model.ObservationJson;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.json.JsonMapper;

/** Some observations as JSON Lines, posted with none of the optional headers. */
public final class JsonPost {
    private static final int BYTES_PER_ROW = 220;

    private final FastByteArrayOutputStream body;
    private final int rows;

    public JsonPost(Observations observations) {
        rows = observations.size();
        body = new FastByteArrayOutputStream(rows * BYTES_PER_ROW);
        ObservationJson.write(observations, body);
    }

    /** The nodes are counted round and round. */
    public HttpRequest request(Access access, int node, Duration timeout) {
        return HttpRequest.newBuilder(HarborClient.under(
                        access.nodes().get(node % access.nodes().size()), "/v1/observations"))
                .header("Authorization", "Bearer " + access.token())
                .timeout(timeout)
                .POST(HttpRequest.BodyPublishers.ofByteArray(body.array, 0, body.length))
                .build();
    }

    /** By row. It throws for a reply that has none, such as a 503. */
    public @Nullable Verdict[] verdicts(HttpResponse<byte[]> reply) {
        if (reply.statusCode() != 200 && reply.statusCode() != 429) {
            throw new IllegalStateException("status " + reply.statusCode());
        }
        var verdicts = new Verdict[rows];
        Arrays.fill(verdicts, reply.statusCode() == 200 ? Verdict.SAVED : Verdict.OVERLOAD);
        try (JsonParser json = JsonMapper.shared().createParser(reply.body())) {
            int line = 0;
            while (json.nextToken() != null) {
                if (json.currentToken().isScalarValue() && json.currentName().equals("line")) {
                    line = json.getIntValue();
                } else if (json.currentToken().isScalarValue()
                        && json.currentName().equals("reason")) {
                    verdicts[line - 1] = Verdict.valueOf(json.getString().toUpperCase(Locale.ROOT));
                }
            }
        }
        return verdicts;
    }
}
