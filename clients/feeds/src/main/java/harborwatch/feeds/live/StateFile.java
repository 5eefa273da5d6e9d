package harborwatch.feeds.live;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** What an output has told its receivers, who outlast its restart. Trouble with the file is logged, and stops no output. */
public final class StateFile {
    private static final Logger log = LoggerFactory.getLogger(StateFile.class);
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .build();

    private final Path file;
    private boolean isFailing;

    public StateFile(Path file) {
        this.file = file;
    }

    public <T> Optional<T> read(Class<T> type) {
        try {
            return Files.exists(file) ? Optional.ofNullable(JSON.readValue(file, type)) : Optional.empty();
        } catch (JacksonException e) {
            log.warn("state-unreadable file={} detail=\"{}\"", file, e.getOriginalMessage());
            return Optional.empty();
        }
    }

    /** True once it would survive a power cut. */
    public boolean write(Object state) {
        try {
            Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
            Spool.replace(file, JSON.writeValueAsBytes(state), file.resolveSibling(file.getFileName() + ".draft"));
            isFailing = false;
        } catch (IOException e) {
            if (!isFailing) {
                log.warn("state-unwritable file={} detail=\"{}\"", file, e.toString());
            }
            isFailing = true;
        }
        return !isFailing;
    }
}
