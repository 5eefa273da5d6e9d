package harborwatch.storage.disk;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** A folder that no other user can look into. */
public final class PrivateFolder {
    private PrivateFolder() {}

    /** Makes it, or closes one that was open. Another user's, such as a mounted volume, stays as its owner has set it. */
    public static void open(Path folder) throws IOException {
        DurableFiles.createFolder(folder);
        if (isOurs(folder)) {
            Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
        }
    }

    static boolean isOurs(Path path, LinkOption... options) throws IOException {
        return Integer.toUnsignedLong((int) Files.getAttribute(path, "unix:uid", options)) == new UnixSystem().getUid();
    }
}
