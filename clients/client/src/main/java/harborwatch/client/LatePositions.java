package harborwatch.client;

import harborwatch.model.ObservationJson;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Locale;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends positions that are too old to be observations. */
final class LatePositions {
    /** Even the longest lines keep a request under the server's 1 MiB. */
    private static final int LINES_A_REQUEST = 500;

    private LatePositions() {}

    static Receipt send(HarborClient client, Observations rows, boolean isPartial) throws IOException {
        var receipt = new Receipt(rows.size());
        for (int from = 0; from < rows.size(); from += LINES_A_REQUEST) {
            var part = new Observations();
            part.addAll(rows, from, Math.min(rows.size(), from + LINES_A_REQUEST));
            var lines = new ByteArrayOutputStream();
            ObservationJson.write(part, lines);
            JsonNode reply = JsonMapper.shared()
                    .readTree(client.post("/v1/late-positions?partial=" + isPartial, lines.toByteArray()));
            IntStream.range(from, from + part.size()).forEach(row -> receipt.set(row, Verdict.SAVED, null));
            for (JsonNode refusal : reply.required("refused")) {
                receipt.set(
                        from + refusal.path("line").asInt() - 1,
                        Verdict.valueOf(refusal.path("reason").asString().toUpperCase(Locale.ROOT)),
                        refusal.path("detail").asString(""));
            }
            for (JsonNode line : reply.path("again")) {
                receipt.set(from + line.asInt() - 1, null, "its shard cannot take it now");
            }
        }
        return receipt;
    }
}
