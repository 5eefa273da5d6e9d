package harborwatch.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
    @Test
    void partsAreWrittenExactlyWhereverTheyEnd(@TempDir Path folder) throws IOException {
        ByteBuffer buffer = DirectFile.newBuffer(DirectFile.BLOCK);
        Path file = folder.resolve("file");
        for (int boundary : new int[] {3 * buffer.capacity(), buffer.capacity(), DirectFile.BLOCK, 1}) {
            for (int size = boundary + 1; size >= boundary - 1; size--) {
                byte[] bytes = new byte[size];
                new SplittableRandom(size).nextBytes(bytes);
                var parts = List.of(
                        ByteBuffer.wrap(bytes, 0, size / 3),
                        ByteBuffer.wrap(bytes).position(size / 3));

                DurableFiles.write(file, parts, buffer);

                assertThat(file).hasBinaryContent(bytes);
            }
        }
    }
}
