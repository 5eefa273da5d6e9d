package harborwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLEncoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which updates to read.
 *
 * @param lineage whether each update lists the observations applied in it
 * @param shards empty for all
 * @param after a cursor to resume from, or null for from now on
 */
public record UpdateQuery(
        Format format,
        boolean lineage,
        List<Integer> shards,
        @Nullable String after) {
    public static final UpdateQuery FROM_NOW = new UpdateQuery(Format.BINARY, false, List.of(), null);

    public UpdateQuery resumingAfter(String cursor) {
        return new UpdateQuery(format, lineage, shards, cursor);
    }

    String toPath() {
        return "/v1/updates?lineage=" + lineage
                + (format == Format.BINARY ? "&format=binary&version=3" : "&compress=true")
                + (shards.isEmpty() ? "" : shards.stream().map(String::valueOf).collect(joining(",", "&shards=", "")))
                + (after == null ? "" : "&after=" + URLEncoder.encode(after, UTF_8));
    }
}
