package harborwatch.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import harborwatch.cli.UserError;
import harborwatch.history.BackupItem;
import harborwatch.services.Json;
import harborwatch.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A backup on disk: a manifest, and a file for each part of the items that it names. Every file ends in a line with the
 * SHA-256 of its name and content. The manifest is replaced last, so an interrupted backup leaves the one before it whole.
 */
record BackupFolder(Path path, Consumer<String> warnings) {
    /** Format 1 has no gaps, and one version of each item. A release that reads only 2 would drop the names of 3. */
    static final int FORMAT = 3;

    /** Nothing can be restored without the manifest, so it is kept twice. The copy is written first. */
    private static final String MANIFEST = "manifest";

    private static final String MANIFEST_COPY = "manifest.copy";
    /** A copy of the manifest that an unfinished restore is loading: its time, and a mark of the new cluster. */
    private static final Pattern PIN = Pattern.compile("restoring-[0-9]+-[0-9a-f]+");

    private static final int CHECKSUM_BYTES = 66;

    Path parts() {
        return path.resolve("parts");
    }

    /** A backup holds this file's lock while it runs. */
    Path lock() {
        return path.resolve("lock");
    }

    /** Empty if no backup has been finished here. */
    Optional<Manifest> manifest() {
        Path file = path.resolve(MANIFEST);
        Path copy = path.resolve(MANIFEST_COPY);
        if (Files.notExists(file) && Files.notExists(copy)) {
            return Optional.empty();
        }
        byte[] json =
                read(file).or(() -> read(copy)).orElseThrow(() -> new UserError(file + " and its copy are damaged"));
        return Optional.of(parse(json));
    }

    private static Manifest parse(byte[] json) {
        int format = Json.MAPPER.readTree(json).path("format").asInt(0);
        if (format < 1 || format > FORMAT) {
            throw new UserError("the backup has format %d; this program reads up to %d".formatted(format, FORMAT));
        }
        return Json.MAPPER.readValue(json, Manifest.class);
    }

    Manifest requireManifest() {
        return manifest().orElseThrow(() -> new UserError(path + " holds no finished backup"));
    }

    /** Keeps a manifest's files from later backups, until the file that is returned is deleted. */
    Path pin(Manifest manifest, String mark) throws IOException {
        Path file = path.resolve("restoring-" + manifest.time() + "-" + mark);
        write(file, Json.MAPPER.writeValueAsBytes(manifest));
        return file;
    }

    /** The newest first. */
    List<Path> pins() throws IOException {
        try (Stream<Path> files = Files.list(path)) {
            return files.filter(
                            file -> PIN.matcher(file.getFileName().toString()).matches())
                    .sorted(Comparator.reverseOrder())
                    .toList();
        }
    }

    Optional<Manifest> pinnedBy(Path pin) {
        return read(pin).map(BackupFolder::parse);
    }

    /** Then deletes the other versions of its items, unless they are pinned. Files of any other item may be a last copy, and stay. */
    void save(Manifest manifest) throws IOException {
        byte[] json = Json.MAPPER.writeValueAsBytes(manifest);
        write(path.resolve(MANIFEST_COPY), json);
        write(path.resolve(MANIFEST), json);
        var kept = new ArrayList<>(manifest.allItems());
        for (Path pin : pins()) {
            Optional<Manifest> pinned = pinnedBy(pin);
            if (pinned.isEmpty() && Files.exists(pin)) {
                warnings.accept(pin
                        + " is damaged or unreadable, so old versions stay; delete it unless a restore is unfinished");
                return;
            }
            pinned.ifPresent(each -> kept.addAll(each.allItems()));
        }
        Set<Path> needed = kept.stream().flatMap(this::filesOf).collect(Collectors.toSet());
        Set<String> ids = manifest.allItems().stream().map(BackupItem::id).collect(Collectors.toSet());
        try (Stream<Path> files = Files.list(parts())) {
            for (Path file : files.filter(file -> !needed.contains(file)).toList()) {
                if (ids.contains(file.getFileName().toString().split("\\.", -1)[0])) {
                    Files.delete(file);
                }
            }
        }
    }

    Path fileOf(BackupItem item, int part) {
        if (!item.id().matches("[a-z0-9-]{1,100}")) {
            throw new UserError("an item of the backup has a bad id");
        }
        String version = Hashing.sha256()
                .hashString(item.version() + "/" + item.parts(), UTF_8)
                .toString();
        return parts().resolve(item.id() + "." + version.substring(0, 12) + "." + part);
    }

    Stream<Path> filesOf(BackupItem item) {
        return IntStream.range(0, item.parts()).mapToObj(part -> fileOf(item, part));
    }

    boolean isIntact(BackupItem item) {
        return filesOf(item).allMatch(file -> read(file).isPresent());
    }

    /** Its parts, or nothing unless all are intact. */
    Optional<List<byte[]>> read(BackupItem item) {
        List<byte[]> parts = filesOf(item).flatMap(file -> read(file).stream()).toList();
        return parts.size() == item.parts() ? Optional.of(parts) : Optional.empty();
    }

    /** Empty if the file is missing, damaged or unreadable. */
    Optional<byte[]> read(Path file) {
        try {
            byte[] all = Files.readAllBytes(file);
            byte[] content = Arrays.copyOf(all, Math.max(0, all.length - CHECKSUM_BYTES));
            return Optional.of(content)
                    .filter(_ -> Arrays.equals(
                            checksum(file, content), Arrays.copyOfRange(all, content.length, all.length)));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            warnings.accept("%s cannot be read: %s"
                    .formatted(file, e instanceof AccessDeniedException ? "permission denied" : e.getMessage()));
            return Optional.empty();
        }
    }

    /** It is there, and may be sound. */
    static boolean isUnreadable(Path file) {
        try {
            var _ = Files.readAllBytes(file);
            return false;
        } catch (IOException e) {
            return !(e instanceof NoSuchFileException);
        }
    }

    static void write(Path file, byte[] content) throws IOException {
        DurableFiles.write(file, Bytes.concat(content, checksum(file, content)));
    }

    private static byte[] checksum(Path file, byte[] content) {
        var hasher = Hashing.sha256().newHasher().putString(file.getFileName().toString(), UTF_8);
        return ("\n" + hasher.putBytes(content).hash() + "\n").getBytes(UTF_8);
    }
}
