package harborwatch.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class FeedNameTest {
    @Test
    void theServiceNamesEachFeedOfAPairApartHoweverLongTheHostsNames() throws IOException {
        String pattern = Files.readString(Path.of("../packaging/harbor-watch-feed@.service"))
                .replaceFirst("(?s).*ExecStart=.*? --name (\\S+).*", "$1");

        assertThat(Stream.of("a", "b", "h".repeat(63) + "1", "h".repeat(63) + "2"))
                .map(host ->
                        FeedCommand.shortened(pattern.replace("%i", "north").replace("%H", host)))
                .doesNotHaveDuplicates()
                .allMatch(name -> name.matches("north[\\w.-]{1,43}"));
    }
}
