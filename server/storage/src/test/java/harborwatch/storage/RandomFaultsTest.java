package harborwatch.storage;

import harborwatch.storage.disk.DurableFiles;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node after another is stopped, has something done to its disk, and returns while the others write. */
class RandomFaultsTest extends LogFixture {
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void allReplicasEndWithExactlyWhatWasCommitted(long seed) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        start(1, 2, 3);
        for (int round = 0; round < 6; round++) {
            write(1 + random.nextInt(8), random.nextInt(3 << 20));
            int node = 1 + random.nextInt(3);
            stop(node);
            harm(node, random);
            write(random.nextInt(6), random.nextInt(3 << 20));
            start(node);
            write(1, 100);
            awaitComplete(1, 2, 3);
        }
    }

    private void harm(int node, SplittableRandom random) throws Exception {
        if (random.nextBoolean()) {
            nodes.clearMarks(node);
        }
        Path backup = root.resolve("backup-" + node);
        List<Path> files = files(
                        node,
                        List.of("log_", "log_", "raft-meta", "checkpoint", "").get(random.nextInt(5)))
                .filter(file -> file.toFile().length() > 0)
                .toList();
        int choice = random.nextInt(6);
        if (choice == 0 || files.isEmpty()) {
            DurableFiles.delete(nodes.data(node));
        } else if (choice == 1 && Files.exists(backup)) {
            DurableFiles.delete(nodes.data(node));
            copyFolder(backup, nodes.data(node));
        } else {
            DurableFiles.delete(backup);
            copyFolder(nodes.data(node), backup);
            Path file = files.get(random.nextInt(files.size()));
            if (choice == 2) {
                Files.delete(file);
            } else if (choice == 3) {
                try (RandomAccessFile shortened = new RandomAccessFile(file.toFile(), "rw")) {
                    shortened.setLength(random.nextLong(writtenSize(file)));
                }
            } else {
                flipByte(file, random.nextLong(writtenSize(file)));
            }
        }
    }
}
