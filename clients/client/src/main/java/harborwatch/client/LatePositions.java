package harborwatch.client;

import harborwatch.model.ObservationJson;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Locale;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends positions that are too old to be observations. */
final class LatePositions {
    /** Even the longest lines keep a request under the server's 1 MiB. */
    private static final int LINES_A_REQUEST = 500;

    private LatePositions() {}

    static Receipt send(HarborClient client, Observations rows, boolean isPartial, boolean isResent)
            throws IOException {
        var receipt = new Receipt(rows.size());
        int lines = LINES_A_REQUEST;
        for (int from = 0; from < rows.size(); ) {
            var part = new Observations();
            part.addAll(rows, from, Math.min(rows.size(), from + lines));
            var body = new ByteArrayOutputStream();
            ObservationJson.write(part, body);
            try {
                byte[] reply = client.post("/v1/late-positions?partial=" + isPartial, body.toByteArray(), isResent);
                note(JsonMapper.shared().readTree(reply), from, part.size(), receipt);
                from += part.size();
            } catch (TooLargeException e) {
                if (part.size() == 1) {
                    throw e;
                }
                lines = part.size() / 2;
            } catch (JacksonException e) {
                throw new IOException("the reply is not from Harbor Watch", e);
            }
        }
        return receipt;
    }

    private static void note(JsonNode reply, int from, int count, Receipt receipt) {
        IntStream.range(from, from + count).forEach(row -> receipt.set(row, Verdict.SAVED, null));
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
}
