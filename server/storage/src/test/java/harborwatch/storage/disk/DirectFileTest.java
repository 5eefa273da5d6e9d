package harborwatch.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.apache.lucene.tests.mockfile.FilterFileChannel;
import org.apache.lucene.tests.mockfile.FilterFileSystemProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectFileTest {
    private final Disk disk = new Disk();

    @TempDir
    Path folder;

    /** For any other buffer the JDK takes one of its own, which it leaks. */
    @Test
    void readsGoOnlyIntoAlignedNativeMemory() throws IOException {
        byte[] bytes = new byte[700_001];
        new SplittableRandom(1).nextBytes(bytes);
        Path file = disk.wrapPath(Files.write(folder.resolve("file"), bytes));

        try (FileChannel channel = DirectFile.open(file, StandardOpenOption.READ)) {
            assertThat(DirectFile.read(channel, 5000, 800_000))
                    .isEqualTo(ByteBuffer.wrap(bytes).position(DirectFile.BLOCK));
        }
        assertThat(disk.readsWereAligned).isNotEmpty().containsOnly(true);
    }

    @Test
    void aFailedOpenIsNotTakenForALackOfDirectIo() throws IOException {
        Path file = disk.wrapPath(Files.createFile(folder.resolve("file")));
        disk.directOpensToFail = 1;

        assertThatThrownBy(() -> DirectFile.open(file, StandardOpenOption.WRITE))
                .hasMessage("Input/output error");
    }

    @Test
    void aDiskWithoutDirectIoIsWrittenThroughItsCache() throws IOException {
        Path file = disk.wrapPath(folder.resolve("file"));
        disk.directOpensToFail = Integer.MAX_VALUE;

        DurableFiles.write(file, List.of(ByteBuffer.wrap(new byte[] {1, 2})), DirectFile.newBuffer(DirectFile.BLOCK));

        assertThat(Files.readAllBytes(file)).containsExactly(1, 2);
    }

    @Test
    void aFileIsFsyncedThroughTheDescriptorThatWroteIt() throws IOException {
        Path file = disk.wrapPath(folder.resolve("file"));

        DurableFiles.write(file, new byte[] {1});
        DurableFiles.write(file, List.of(ByteBuffer.wrap(new byte[] {2})), DirectFile.newBuffer(DirectFile.BLOCK));

        assertThat(disk.fsyncsOfWriters).isEqualTo(2);
    }

    private static final class Disk extends FilterFileSystemProvider {
        final List<Boolean> readsWereAligned = new ArrayList<>();
        int directOpensToFail;
        int fsyncsOfWriters;

        Disk() {
            super("watched://", FileSystems.getDefault());
        }

        @Override
        public FileChannel newFileChannel(Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
                throws IOException {
            if (options.toString().contains("DIRECT") && directOpensToFail-- > 0) {
                throw new IOException("Input/output error");
            }
            return new FilterFileChannel(super.newFileChannel(path, options, attributes)) {
                @Override
                public int read(ByteBuffer into, long position) throws IOException {
                    readsWereAligned.add(into.isDirect() && into.alignmentOffset(0, DirectFile.BLOCK) == 0);
                    return super.read(into, position);
                }

                @Override
                public void force(boolean metadata) throws IOException {
                    fsyncsOfWriters += options.contains(StandardOpenOption.WRITE) ? 1 : 0;
                    super.force(metadata);
                }
            };
        }
    }
}
