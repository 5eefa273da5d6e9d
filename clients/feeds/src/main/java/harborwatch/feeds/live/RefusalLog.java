package harborwatch.feeds.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import harborwatch.model.ObservationJson;
import harborwatch.model.Observations;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** A sensor hears no refusals, so each goes to a file with its reason, as JSON Lines. Thread-safe. */
final class RefusalLog {
    private static final Logger log = LoggerFactory.getLogger(RefusalLog.class);
    private static final long ROTATE_AT_BYTES = 256 << 20;

    private final Path file;
    private final InstantSource clock;
    private final Map<String, Long> counts = new TreeMap<>();
    private final ByteArrayOutputStream unwritten = new ByteArrayOutputStream();

    RefusalLog(Path file, InstantSource clock) {
        this.file = file;
        this.clock = clock;
    }

    synchronized void addObservation(String reason, String detail, Observations batch, int row) {
        var single = new Observations(1);
        single.add(batch, row);
        var json = new ByteArrayOutputStream();
        ObservationJson.write(single, json);
        add(entry(reason, detail)
                .putRawValue("observation", new RawValue(json.toString(UTF_8).strip())));
        if (counts.merge(reason, 1L, Long::sum) == 1) {
            log.warn("refused reason={} detail=\"{}\" log={}", reason, detail, file);
        }
    }

    /** A message that never became an observation. */
    synchronized void addInput(String detail, String input) {
        add(entry("undecodable", detail).put("input", input));
    }

    synchronized int unwrittenBytes() {
        return unwritten.size();
    }

    synchronized void flush() throws IOException {
        if (unwritten.size() > 0) {
            Files.write(file, unwritten.toByteArray(), CREATE, APPEND);
            unwritten.reset();
            if (Files.size(file) > ROTATE_AT_BYTES) {
                Files.move(file, file.resolveSibling(file.getFileName() + ".old"), REPLACE_EXISTING);
            }
        }
    }

    synchronized long refused() {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    /** As in " late=3 forbidden=1". */
    synchronized String describeCounts() {
        return counts.entrySet().stream().map(count -> " " + count).collect(Collectors.joining());
    }

    private ObjectNode entry(String reason, String detail) {
        return JsonMapper.shared()
                .createObjectNode()
                .put("at", clock.millis())
                .put("reason", reason)
                .put("detail", detail);
    }

    private void add(ObjectNode entry) {
        unwritten.writeBytes(JsonMapper.shared().writeValueAsBytes(entry));
        unwritten.write('\n');
    }
}
