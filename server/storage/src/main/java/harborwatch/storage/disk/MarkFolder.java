package harborwatch.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Holds a node's {@link ProgressMark}s. They are never fsynced, so only those that this user wrote since the boot are true. */
public final class MarkFolder {
    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

    private MarkFolder() {}

    public static void open(Path folder) throws IOException {
        open(folder, Files.readString(BOOT_ID));
    }

    static void open(Path folder, String bootId) throws IOException {
        Files.createDirectories(
                folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        if (!PrivateFolder.isOurs(folder, LinkOption.NOFOLLOW_LINKS)) {
            throw new IOException(folder + " belongs to another user; delete it, and start the node again");
        }
        Path stamp = folder.resolve("boot");
        if (Files.exists(stamp) && Files.readString(stamp).equals(bootId)) {
            return;
        }
        // An earlier release wrote no stamp, but kept the folder in memory.
        if (Files.exists(stamp)) {
            for (Path mark : DurableFiles.list(folder)) {
                if (!mark.equals(stamp)) {
                    DurableFiles.delete(mark);
                }
            }
            DurableFiles.sync(folder);
        }
        Files.writeString(stamp, bootId);
        DurableFiles.sync(folder);
    }
}
