package harborwatch.storage.disk;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** The part of a disk that this process may use, so that a {@link Quota} is just a smaller disk. Thread-safe. */
public final class DiskSpace {
    private static final Duration ASK_FOR_QUOTAS_EVERY = Duration.ofMillis(250);

    private final FileStore disk;
    private final long diskBytes;
    private final Supplier<List<Quota>> quotas;

    DiskSpace(FileStore disk, Supplier<List<Quota>> quotas) throws IOException {
        this.disk = disk;
        this.quotas = quotas;
        diskBytes = disk.getTotalSpace();
    }

    public static DiskSpace at(Path folder) throws IOException {
        return new DiskSpace(
                Files.getFileStore(folder),
                Suppliers.memoizeWithExpiration(() -> Quota.in(folder), ASK_FOR_QUOTAS_EVERY));
    }

    public long totalBytes() {
        return quotas.get().stream().mapToLong(Quota::limitBytes).reduce(diskBytes, Math::min);
    }

    /** A disk that cannot say counts as empty, so that its writes decide. */
    public long freeBytes() {
        try {
            return quotas.get().stream()
                    .mapToLong(quota -> Math.max(0, quota.limitBytes() - quota.usedBytes()))
                    .reduce(disk.getUsableSpace(), Math::min);
        } catch (IOException e) {
            return totalBytes();
        }
    }
}
