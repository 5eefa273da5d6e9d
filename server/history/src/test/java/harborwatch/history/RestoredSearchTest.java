package harborwatch.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RestoredSearchTest {
    private static final long START = 1_799_100_000_000L;
    private static final long MINUTE = 60_000;

    private final OneNode old = new OneNode(Retention.DEFAULT);
    private final OneNode restored = new OneNode(Retention.DEFAULT);

    @AfterEach
    void close() {
        old.close();
        restored.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void aTrackThatWasLiveAtTheBackupMatchesAPartOfItsIdentity(int silentMinutes) {
        report(1, 10, 240_123_456);
        old.commit(START + (10 + silentMinutes) * MINUTE);
        restored.commit(START + 30 * MINUTE);
        old.copyTo(restored);
        assertThat(matches(restored)).extracting(Chunk::id).containsExactly(1L);

        try (var again = new OneNode(Retention.DEFAULT)) {
            restored.commit(START + 300 * MINUTE);
            again.commit(START + 301 * MINUTE);
            restored.copyTo(again);
            assertThat(matches(again)).extracting(Chunk::id).containsExactly(1L);
        }
    }

    @Test
    void itIsGivenInItsLastVersionThoughOnlyAnEarlierOneMatches() {
        IntStream.range(0, 9)
                .forEach(minute -> report(minute + 1, 10 + minute, minute < 8 ? 240_123_456 : 299_999_999));
        restored.commit(START + 30 * MINUTE);
        old.copyTo(restored);

        assertThat(matches(restored)).extracting(Chunk::id, Chunk::version).containsExactly(tuple(1L, 9L));
    }

    @Test
    void onlyTheLastMinutesListTheirLiveTracks() {
        IntStream.range(0, 90).forEach(minute -> report(minute + 1, minute, 240_123_456));
        restored.commit(START + 100 * MINUTE);
        old.copyTo(restored);

        StoredMinutes stored = restored.shards.getFirst().recorder.stored;
        assertThat(stored.erasNewestFirst(0, Long.MAX_VALUE))
                .map(era -> stored.departuresIn(era).size())
                .containsExactly(1, 0, 0, 0, 0, 0);
    }

    private void report(int version, int minute, int mmsi) {
        TrackRows rows = old.shards.getFirst().updates;
        int row = rows.add(1);
        rows.setHead(row, version, Status.LIVE, Kind.VESSEL, TrackRows.FLAG_WAS_SHOWN);
        rows.setPosition(row, START + minute * MINUTE, 0, 0, 5, Float.NaN);
        rows.setIdentity(row, Identity.mmsi(mmsi), null);
        old.commit(START + minute * MINUTE);
    }

    private static List<Chunk> matches(OneNode node) {
        return node.history.departed("01234", Map.of(), 20).join().tracks();
    }
}
