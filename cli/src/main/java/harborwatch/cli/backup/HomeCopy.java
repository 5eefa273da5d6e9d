package harborwatch.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import harborwatch.history.BackupItem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;

/**
 * Stands in for the pins of a backup's folder that cannot be written to. No backup sees these, so the few files that the next
 * one would replace are copied beside them, into the user's home folder.
 */
final class HomeCopy {
    private final BackupFolder original;
    private final BackupFolder copy;

    HomeCopy(BackupFolder original) {
        this.original = original;
        String name = Hashing.sha256()
                .hashString(original.path().toAbsolutePath().normalize().toString(), UTF_8)
                .toString()
                .substring(0, 16);
        copy = new BackupFolder(
                Path.of(System.getProperty("user.home"), ".harbor-watch", "restores", name), original.warnings());
    }

    /** As {@link BackupFolder#pin}. */
    Path pin(Manifest manifest, String mark) throws IOException {
        Files.createDirectories(
                copy.parts(), PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        List<Path> files = manifest.allItems().stream()
                .filter(BackupItem::mayChange)
                .filter(item -> !BackedUpTokens.areIn(item))
                .flatMap(original::filesOf)
                .toList();
        for (Path file : files) {
            Optional<byte[]> content = original.read(file);
            if (content.isPresent()) {
                BackupFolder.write(copyOf(file), content.get());
            }
        }
        return copy.pin(manifest, mark);
    }

    List<Path> pins() throws IOException {
        return exists() ? copy.pins() : List.of();
    }

    /** Given a file of the original folder. */
    Optional<byte[]> read(Path file) {
        return exists() ? copy.read(copyOf(file)) : Optional.empty();
    }

    void deleteUnlessPinned() {
        try {
            if (exists() && copy.pins().isEmpty()) {
                MoreFiles.deleteRecursively(copy.path(), RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            copy.warnings().accept(copy.path() + " is no longer needed, but cannot be deleted");
        }
    }

    private boolean exists() {
        return Files.isDirectory(copy.path());
    }

    private Path copyOf(Path file) {
        return copy.parts().resolve(file.getFileName());
    }
}
