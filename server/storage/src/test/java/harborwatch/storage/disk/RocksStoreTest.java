package harborwatch.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** History's keys rise with time, so compaction never joins its files: there is one for each era. */
@Timeout(120)
@Isolated("it counts the open files of the whole process")
final class RocksStoreTest {
    private static final int ERAS = 500;

    @Test
    void aLongHistoryKeepsFewFilesOpen(@TempDir Path folder) throws IOException {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long before = system.getOpenFileDescriptorCount();
        try (RocksStore store = filled(folder)) {
            var keys = new ArrayList<byte[]>();
            store.scan(key(0), key(ERAS), (key, _) -> keys.add(key));

            assertThat(keys).hasSize(ERAS);
            assertThat(tables(folder)).hasSizeGreaterThan(ERAS - 50);
            assertThat(system.getOpenFileDescriptorCount() - before).isLessThan(100);
        }
    }

    @Test
    void manyStoresShareOneBudgetOfMemory(@TempDir Path folder) throws IOException, InterruptedException {
        var stores = new ArrayList<RocksStore>();
        try {
            for (int replica = 0; replica < 12; replica++) {
                stores.add(new RocksStore(folder.resolve("store" + replica)));
                stores.getLast().create();
            }
            // Each stays under its own limit.
            for (int megabyte = 0; megabyte < 24; megabyte++) {
                for (RocksStore store : stores) {
                    store.series().put(key(megabyte), new byte[1 << 20]);
                }
            }
            long written = (12L * 24) << 20;
            while (written
                            - stores.stream()
                                    .mapToLong(store -> store.series().bytesOnDisk())
                                    .sum()
                    > RocksStore.MEMTABLE_BYTES) {
                Thread.sleep(20);
            }
        } finally {
            stores.forEach(RocksStore::close);
        }
    }

    @Test
    void aMissingFileOfALongHistoryIsDamage(@TempDir Path folder) throws IOException {
        filled(folder).close();
        Files.delete(tables(folder).get(ERAS / 2));

        try (var store = new RocksStore(folder)) {
            assertThatThrownBy(() -> store.open(0)).isInstanceOf(DamageException.class);
        }
    }

    @Test
    void deletedErasGiveTheirRoomBack(@TempDir Path folder) throws IOException, InterruptedException {
        try (RocksStore store = filled(folder)) {
            long full = store.bytesOnDisk();
            store.deleteRange(key(0), key(ERAS));
            for (int era = ERAS; era < ERAS + 10; era++) {
                write(store, era);
            }
            while (store.bytesOnDisk() > full / 10) {
                Thread.sleep(100);
            }
        }
    }

    @Test
    void aSeriesIsNeverRewrittenSurvivesAReopeningAndGivesItsRoomBack(@TempDir Path folder) throws Exception {
        var store = new RocksStore(folder);
        store.create();
        for (int era = 0; era < 20; era++) {
            store.series().put(key(era), new byte[100_000]);
            write(store, era);
        }
        List<Path> written = tables(folder).stream()
                .filter(file -> file.toFile().length() > 100_000)
                .toList();
        store.close();

        try (store) {
            store.open(40);
            assertThat(written).hasSize(20).allMatch(Files::exists);
            store.series().deleteRange(key(0), key(15));
            assertThat(written).as("until earlier writes are durable").allMatch(Files::exists);
            while (store.series().bytesOnDisk() > 600_000) {
                store.series().deleteRange(key(0), key(15));
                store.flush();
                Thread.sleep(20);
            }
            var keys = new ArrayList<byte[]>();
            store.series().scan(key(0), key(ERAS), (key, _) -> keys.add(key));
            assertThat(keys).hasSize(5).startsWith(key(15));
            assertThat(written.getFirst()).doesNotExist();
        }
    }

    private static RocksStore filled(Path folder) throws IOException {
        var store = new RocksStore(folder);
        store.create();
        for (int era = 0; era < ERAS; era++) {
            write(store, era);
        }
        return store;
    }

    private static void write(RocksStore store, int era) throws IOException {
        byte[] value = new byte[4096];
        new Random(era).nextBytes(value);
        store.put(key(era), value);
        store.flush();
    }

    private static byte[] key(int era) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(era).array();
    }

    private static List<Path> tables(Path folder) throws IOException {
        try (var files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(".sst"))
                    .sorted()
                    .toList();
        }
    }

    /** The last write goes to the family that is flushed first, so RocksDB's own count is whole before the series is. */
    @ParameterizedTest(name = "{0}, reopened: {1}")
    @CsvSource({"short,false", "zeros,false", "bit,false", "short,true", "zeros,true"})
    void aManifestThatIsHarmedAnywhereIsDamageOrHasLostNothing(String harm, boolean reopened, @TempDir Path root)
            throws IOException {
        Path sound = root.resolve("sound");
        long writes;
        try (var store = new RocksStore(sound)) {
            store.create();
            store.series().put(key(1), new byte[100]);
            store.put(key(2), new byte[100]);
            writes = store.writes();
            store.flush();
        }
        if (reopened) {
            RocksStore.verify(sound, writes);
        }
        String name = Files.readString(sound.resolve("CURRENT")).strip();
        byte[] manifest = Files.readAllBytes(sound.resolve(name));
        // A record is a checksum, two bytes of length, one of kind, and its content.
        ByteBuffer records = ByteBuffer.wrap(manifest).order(ByteOrder.LITTLE_ENDIAN);
        for (int at = 0; at < manifest.length; at += 7 + records.getShort(at + 4)) {
            Path copy = Files.createDirectory(root.resolve("harmed-at-" + at));
            for (Path file : DurableFiles.list(sound)) {
                Files.copy(file, copy.resolve(file.getFileName()));
            }
            byte[] harmed = manifest.clone();
            switch (harm) {
                case "short" -> harmed = Arrays.copyOf(manifest, at);
                case "zeros" -> Arrays.fill(harmed, at, harmed.length, (byte) 0);
                default -> harmed[at + 5] ^= 16;
            }
            Files.write(copy.resolve(name), harmed);

            try (var store = new RocksStore(copy)) {
                store.open(writes);
                var keys = new ArrayList<byte[]>();
                store.series().scan(key(0), key(ERAS), (key, _) -> keys.add(key));
                store.scan(key(0), key(ERAS), (key, _) -> keys.add(key));
                assertThat(keys).as("harmed at byte %d", at).containsExactly(key(1), key(2));
            } catch (DamageException e) {
                assertThat(tables(copy)).hasSameSizeAs(tables(sound));
            }
        }
    }

    /** RocksDB treats a folder that is gone as it does a quota that is used up. */
    @Test
    void aStoreThatCannotBeWrittenWaitsAndThenHasLostNothing(@TempDir Path root) throws Exception {
        Path real = Files.createDirectory(root.resolve("real"));
        Path folder = Files.createSymbolicLink(root.resolve("store"), real);
        long writes;
        try (var store = new RocksStore(folder)) {
            store.create();
            IntStream.range(0, 4).forEach(era -> store.put(key(era), new byte[1]));
            store.flush();
            store.put(key(4), new byte[1]);
            store.deleteRange(key(1), key(5));
            store.put(key(2), new byte[1]);
            store.series().put(key(7), new byte[1]);

            Files.move(real, root.resolve("away"));
            assertThatThrownBy(store::flush).isInstanceOf(IOException.class);
            Thread writer = Thread.ofPlatform().start(() -> store.put(key(6), new byte[1]));
            assertThat(writer.join(Duration.ofSeconds(1))).isFalse();
            Files.move(root.resolve("away"), real);
            writer.join();

            assertThat(store.isOutOfRoom()).isFalse();
            writes = store.writes();
            store.flush();
        }
        try (var store = new RocksStore(folder)) {
            store.open(writes);
            var keys = new ArrayList<byte[]>();
            store.scan(key(0), key(ERAS), (key, _) -> keys.add(key));
            store.series().scan(key(0), key(ERAS), (key, _) -> keys.add(key));
            assertThat(keys).containsExactly(key(0), key(2), key(6), key(7));
        }
    }

    @Test
    void aFlushWorksAgainOnceTheFaultHasPassedThoughNothingIsWritten(@TempDir Path root) throws Exception {
        Path real = Files.createDirectory(root.resolve("real"));
        try (var store = new RocksStore(Files.createSymbolicLink(root.resolve("store"), real))) {
            store.create();
            store.put(key(0), new byte[1]);
            Files.move(real, root.resolve("away"));
            assertThatThrownBy(store::flush).isInstanceOf(IOException.class);
            Files.move(root.resolve("away"), real);

            store.flush();

            var keys = new ArrayList<byte[]>();
            store.scan(key(0), key(ERAS), (key, _) -> keys.add(key));
            assertThat(keys).containsExactly(key(0));
        }
    }

    @Test
    void aStoreThatItsReaderFindsDamagedAnswersNothingMore(@TempDir Path folder) throws IOException {
        try (var store = new RocksStore(folder)) {
            store.create();
            store.series().markDamaged("a segment is missing");
            assertThat(store.damage()).contains("a segment is missing");
            assertThatThrownBy(() -> store.scan(key(0), key(1), (_, _) -> true))
                    .hasCauseInstanceOf(DamageException.class);
        }
    }
}
