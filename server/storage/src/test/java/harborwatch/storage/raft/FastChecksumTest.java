package harborwatch.storage.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Random;
import org.apache.ratis.util.PureJavaCrc32C;
import org.junit.jupiter.api.Test;

final class FastChecksumTest {
    @Test
    void givesWhatRatisReadsBackForEachEntryInTurn() {
        var fast = new FastChecksum();
        var random = new Random(1);
        for (int length : new int[] {0, 1, 7, 8, 9, 4095, 300_001}) {
            byte[] entry = new byte[length];
            random.nextBytes(entry);
            var ratis = new PureJavaCrc32C();
            ratis.update(entry, 0, length);

            fast.reset();
            fast.update(
                    ByteBuffer.allocateDirect(length + 3).position(3).put(entry).position(3));

            assertThat(fast.getValue()).isEqualTo(ratis.getValue());
        }
    }
}
