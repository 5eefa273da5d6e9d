package harborwatch.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.raft.Room;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.tests.mockfile.FilterFileStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskRoomTest {
    @Test
    void aSmallDiskTakesNoLoadThatWouldLeaveNoRoomForItsLargestCheckpoint() throws IOException {
        DiskRoom room = roomOn(128 << 20, 40 << 20);
        room.onCheckpoint(0, 36 << 20);
        room.onCheckpoint(1, 1 << 20);
        assertThat(room.level()).isEqualTo(Room.NEARLY_FULL);

        room.onCheckpoint(0, 2 << 20);
        assertThat(room.level()).isEqualTo(Room.AMPLE);
    }

    @ParameterizedTest
    @CsvSource({"1024,0,100,AMPLE", "1024,0,920,NEARLY_FULL", "0,1024,1000,FULL", "4096,1024,1100,FULL"})
    void aQuotaIsASmallerDisk(long hardMib, long softMib, long usedMib, Room level) throws IOException {
        DiskRoom room = roomOn(
                1L << 40, 1L << 39, Quota.of(0, 0, 1L << 38), Quota.of(hardMib << 10, softMib << 10, usedMib << 20));

        assertThat(room.totalBytes()).isEqualTo(1 << 30);
        assertThat(room.level()).isEqualTo(level);
    }

    private static DiskRoom roomOn(long diskBytes, long freeBytes, Quota... quotas) throws IOException {
        var disk = new FilterFileStore(Files.getFileStore(Path.of(".")), "small") {
            @Override
            public long getTotalSpace() {
                return diskBytes;
            }

            @Override
            public long getUsableSpace() {
                return freeBytes;
            }
        };
        return new DiskRoom(new DiskSpace(disk, () -> List.of(quotas)));
    }
}
