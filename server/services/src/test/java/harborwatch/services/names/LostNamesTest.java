package harborwatch.services.names;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Name;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Role;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LostNamesTest {
    private static final Grant FEED = new Grant("a".repeat(64), "feed", Role.SENSOR, List.of(), 0);
    private static final String SHIP = "mmsi:240000123";

    private final Map<String, String> oldDisk = posted(Map.of(), 0, "ARGO");
    private final Map<String, String> backup = posted(oldDisk, 5, "GARBLED");

    @Test
    void aNameThatTheClusterLostIsKept() {
        assertThat(LostNames.between(backup, at(10), oldDisk)).containsKey(NameDirectory.NAME + SHIP);
    }

    @Test
    void butNotOverTheOldOneIfThatWasPostedAgain() {
        assertThat(LostNames.between(backup, at(10), posted(oldDisk, 20, "ARGO")))
                .doesNotContainKey(NameDirectory.NAME + SHIP);
    }

    private static Map<String, String> posted(Map<String, String> table, int minute, String name) {
        var change =
                new NameChange(table, new Repeats(InstantSource.system()), new NamePages(), at(minute), at(minute));
        var _ = change.add(new NameWriter.Post(
                List.of(new NameWriter.Entry(new Name(SHIP, name, null), 0, true, true)),
                FEED,
                List.of(FEED),
                () -> {}));
        var next = new HashMap<>(table);
        next.putAll(change.puts);
        return next;
    }

    private static long at(int minute) {
        return 1_800_000_000_000L + minute * 60_000L;
    }
}
