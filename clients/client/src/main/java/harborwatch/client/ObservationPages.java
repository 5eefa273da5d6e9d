package harborwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Reads saved observations back, page after page. */
public final class ObservationPages {
    private static final JsonFactory JSON = new JsonFactory();

    private ObservationPages() {}

    /**
     * Returns the time from which observations are kept.
     *
     * @param query the parameters of {@code GET /v1/observations}
     * @param lines takes each page's whole lines, as an array and the number of its bytes that they fill
     */
    public static long read(HarborClient client, Map<String, String> query, ObjIntConsumer<byte[]> lines)
            throws IOException, InterruptedException {
        return read(client, query, lines, (_, _) -> {});
    }

    /** The same. With each page, {@code gaps} takes both ends of each period that a restored cluster lacks. */
    public static long read(
            HarborClient client, Map<String, String> query, ObjIntConsumer<byte[]> lines, BiConsumer<Long, Long> gaps)
            throws IOException, InterruptedException {
        var parameters = new LinkedHashMap<>(query);
        long oldest;
        do {
            oldest = readPage(client, parameters, lines, gaps);
        } while (parameters.containsKey("after"));
        return oldest;
    }

    /** It leaves {@code after} among the parameters if there is more. */
    private static long readPage(
            HarborClient client,
            Map<String, String> parameters,
            ObjIntConsumer<byte[]> lines,
            BiConsumer<Long, Long> gaps)
            throws IOException, InterruptedException {
        long oldest = 0;
        byte[] page = get(client, parameters);
        int lastLine = lastLineOf(page);
        parameters.remove("after");
        try (JsonParser in = JSON.createParser(ObjectReadContext.empty(), page, lastLine, page.length - lastLine)) {
            in.nextToken();
            for (String name = in.nextName(); name != null; name = in.nextName()) {
                in.nextToken();
                switch (name) {
                    case "oldest" -> oldest = in.getLongValue();
                    case "next" -> parameters.put("after", in.getString());
                    case "gaps" -> readGaps(in, gaps);
                    default -> in.skipChildren();
                }
            }
        } catch (JacksonException e) {
            throw new IOException("the reply is not a page of observations", e);
        }
        lines.accept(page, lastLine);
        return oldest;
    }

    /** The {@code next} of a page of one line, unless that page has all. */
    public static Optional<String> afterFirst(HarborClient client, Map<String, String> query)
            throws IOException, InterruptedException {
        var parameters = new LinkedHashMap<>(query);
        parameters.put("limit", "1");
        readPage(client, parameters, (_, _) -> {}, (_, _) -> {});
        return Optional.ofNullable(parameters.get("after"));
    }

    private static void readGaps(JsonParser in, BiConsumer<Long, Long> gaps) {
        while (in.nextToken() == JsonToken.START_OBJECT) {
            var ends = new HashMap<String, Long>();
            for (String name = in.nextName(); name != null; name = in.nextName()) {
                ends.put(name, in.nextLongValue(0));
            }
            gaps.accept(ends.getOrDefault("from", 0L), ends.getOrDefault("to", 0L));
        }
    }

    private static byte[] get(HarborClient client, Map<String, String> parameters)
            throws IOException, InterruptedException {
        String path = parameters.entrySet().stream()
                .map(each -> each.getKey() + "=" + URLEncoder.encode(each.getValue(), UTF_8))
                .collect(joining("&", "/v1/observations?", ""));
        return Retries.patiently(() -> {
            byte[] page = client.get(path);
            int lastLine = lastLineOf(page);
            if (!new String(page, lastLine, page.length - lastLine, UTF_8).contains("\"oldest\"")) {
                throw new IOException("the reply is not a page of observations");
            }
            return page;
        });
    }

    private static int lastLineOf(byte[] page) {
        int start = Math.max(0, page.length - 1);
        while (start > 0 && page[start - 1] != '\n') {
            start--;
        }
        return start;
    }
}
