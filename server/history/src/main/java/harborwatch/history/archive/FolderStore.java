package harborwatch.history.archive;

import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/** A file for each object, in a folder that all nodes share. */
record FolderStore(Path root) implements ObjectStore {
    @Override
    public boolean create(String name, byte[] content) {
        Path file = root.resolve(name);
        Path unfinished = root.resolve(name + "." + UUID.randomUUID() + ".unfinished");
        try {
            createFolder(folderOf(file));
            try {
                sync(Files.write(unfinished, content));
                // Unlike a rename, a link replaces nothing.
                Files.createLink(file, unfinished);
                return true;
            } catch (FileAlreadyExistsException e) {
                return false;
            } finally {
                Files.deleteIfExists(unfinished);
                sync(folderOf(file));
            }
        } catch (IOException e) {
            throw ArchiveException.unusable(e.toString());
        }
    }

    @Override
    public byte[] read(String name) {
        return read(name, 0, Integer.MAX_VALUE);
    }

    @Override
    public byte[] read(String name, long offset, int length) {
        try (var file = FileChannel.open(root.resolve(name))) {
            byte[] bytes = new byte[Math.clamp(file.size() - offset, 0, length)];
            ByteStreams.readFully(Channels.newInputStream(file.position(offset)), bytes);
            return bytes;
        } catch (NoSuchFileException e) {
            throw ArchiveException.missing(name);
        } catch (IOException e) {
            throw ArchiveException.unusable(name + ": " + e);
        }
    }

    @Override
    public List<String> list(String prefix) {
        var names = new ArrayList<String>();
        try (Stream<Path> children = Files.list(root.resolve(prefix))) {
            for (Path child : children.toList()) {
                String name = prefix + child.getFileName();
                names.addAll(Files.isDirectory(child) ? list(name + "/") : List.of(name));
            }
            return List.copyOf(names);
        } catch (NoSuchFileException e) {
            return List.of();
        } catch (IOException | UncheckedIOException e) {
            throw ArchiveException.unusable(e.toString());
        }
    }

    @Override
    public void delete(String name) {
        try {
            Files.deleteIfExists(root.resolve(name));
            // Only an empty folder goes.
            var _ = folderOf(root.resolve(name)).toFile().delete();
        } catch (IOException e) {
            throw ArchiveException.unusable(e.toString());
        }
    }

    private static void createFolder(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            createFolder(folderOf(folder));
            Files.createDirectories(folder);
            sync(folderOf(folder));
        }
    }

    private static Path folderOf(Path path) {
        return Objects.requireNonNull(path.getParent());
    }

    private static void sync(Path path) throws IOException {
        try (var channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
