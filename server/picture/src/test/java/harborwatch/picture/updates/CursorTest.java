package harborwatch.picture.updates;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.stream.commit.LogPosition;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CursorTest {
    private static final long YEAR_MS = 365 * 86_400_000L;

    @Test
    void thatOfTwoHundredNodesFitsAnAddressAfterAYear() {
        var random = new Random(1);
        var cursor = new Cursor(true, new TreeMap<>(), 1_800_000_000_000L);
        for (int shard = 0; shard < 1_600; shard++) {
            long commits = random.nextLong(YEAR_MS / 25);
            long skipped = 3 * YEAR_MS + random.nextInt(5_000);
            cursor.positions().put(shard, new LogPosition(commits + random.nextInt(1_000), skipped + commits));
        }

        assertThat(cursor.text()).hasSizeLessThan(16_000);
        assertThat(Cursor.parse(cursor.text())).isEqualTo(cursor);
    }

    @Test
    void aNarrowOneKeepsItsShardsAndHowTheyJoin() {
        var cursor = new Cursor(false, new TreeMap<>(Map.of(3, new LogPosition(70, 9_000), 700, LogPosition.START)));
        cursor.joins().put(3, new Cursor.Join(1_800_000_000_000L, 9));

        assertThat(Cursor.parse(cursor.text())).isEqualTo(cursor);
        // As a cluster at level 1 wrote it. A client may hold that through the stop for an upgrade.
        assertThat(Cursor.parse("AwAAAgOoRsOLAbwFAAEBA4Cg8cKxNAmX0qjI")).isEqualTo(cursor);
    }
}
