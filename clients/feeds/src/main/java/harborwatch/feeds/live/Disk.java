package harborwatch.feeds.live;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;

/** The room on the disk that a feed's spool and its refusals share. Reports that can still be saved come first. */
interface Disk {
    long freeBytes() throws IOException;

    /** What refusals leave free for the spool. */
    long reservedBytes();

    static Disk of(Path folder) throws IOException {
        FileStore store = Files.getFileStore(Files.createDirectories(folder));
        long reserved = Math.min(256 << 20, store.getTotalSpace() / 2);
        return new Disk() {
            @Override
            public long freeBytes() throws IOException {
                return store.getUsableSpace();
            }

            @Override
            public long reservedBytes() {
                return reserved;
            }
        };
    }
}
