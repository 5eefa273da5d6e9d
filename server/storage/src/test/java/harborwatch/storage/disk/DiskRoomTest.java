package harborwatch.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.raft.Room;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.lucene.tests.mockfile.FilterFileStore;
import org.junit.jupiter.api.Test;

class DiskRoomTest {
    @Test
    void aSmallDiskTakesNoLoadThatWouldLeaveNoRoomForItsLargestCheckpoint() throws IOException {
        var room = new DiskRoom(new FilterFileStore(Files.getFileStore(Path.of(".")), "small") {
            @Override
            public long getTotalSpace() {
                return 128 << 20;
            }

            @Override
            public long getUsableSpace() {
                return 40 << 20;
            }
        });
        room.onCheckpoint(0, 36 << 20);
        room.onCheckpoint(1, 1 << 20);
        assertThat(room.level()).isEqualTo(Room.NEARLY_FULL);

        room.onCheckpoint(0, 2 << 20);
        assertThat(room.level()).isEqualTo(Room.AMPLE);
    }
}
