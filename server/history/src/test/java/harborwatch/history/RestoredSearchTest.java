package harborwatch.history;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.history.gaps.Gaps;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.testing.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RestoredSearchTest {
    private static final long START = 1_799_100_000_000L;

    @Test
    @KnownBug("restored-search-misses-parts")
    void aTrackThatWasLiveAtTheBackupMatchesAPartOfItsIdentity() {
        try (var old = new OneNode(Retention.DEFAULT);
                var restored = new OneNode(Retention.DEFAULT)) {
            TrackRows rows = old.shards.getFirst().updates;
            int row = rows.add(1);
            rows.setHead(row, 1, Status.LIVE, Kind.VESSEL, TrackRows.FLAG_WAS_SHOWN);
            rows.setPosition(row, START, 0, 0, 5, Float.NaN);
            rows.setIdentity(row, Identity.mmsi(240_123_456), null);
            old.commit(START);

            restored.commit(START + 20_000);
            for (BackupItem item : old.backups.list().join().items()) {
                restored.backups
                        .restore(item.id(), old.backups.read(item, 0).join(), 0)
                        .join();
            }
            restored.backups.restoreGaps(Gaps.NONE, START).join();

            assertThat(restored.history.departed("01234", Map.of(), 20).join().tracks())
                    .extracting(Chunk::id)
                    .containsExactly(1L);
        }
    }
}
