package harborwatch.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import harborwatch.client.HarborClient;
import harborwatch.client.RefusedException;
import harborwatch.client.Retries;
import harborwatch.services.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds one state of a backup's folder still for a restore, also between its tries, while backups go on adding to it. */
final class RestoreSource implements AutoCloseable {
    private final BackupFolder folder;
    private final HomeCopy home;
    /** Tells this restore's pins from those of restores into other clusters. */
    private final String mark;
    /** The pins that this run made, and no cluster depends on. */
    private final List<Path> spare = new ArrayList<>();

    private @Nullable Path inUse;
    private @Nullable FileChannel lock;

    RestoreSource(BackupFolder folder, List<URI> target) {
        this.folder = folder;
        home = new HomeCopy(folder);
        mark = Hashing.sha256().hashString(target.toString(), UTF_8).toString().substring(0, 8);
    }

    /** The folder's last backup, whose files then stay. */
    Manifest newest() throws IOException {
        while (true) {
            Manifest manifest = folder.requireManifest();
            List<Path> earlier = pins();
            try {
                use(folder.pin(manifest, mark), earlier);
            } catch (IOException e) {
                return withoutWriting(earlier);
            }
            // A backup looks for pins after it has replaced the manifest, so one of the two sees the other.
            if (folder.requireManifest().equals(manifest)) {
                return manifest;
            }
        }
    }

    /** In a folder that takes no pin, backups are kept out instead, and the next try relies on a {@link HomeCopy}. */
    private Manifest withoutWriting(List<Path> earlier) throws IOException {
        if (Files.isReadable(folder.lock())) {
            lock = FileChannel.open(folder.lock());
            var _ = lock.lock(0, Long.MAX_VALUE, true);
        }
        Manifest manifest = folder.requireManifest();
        try {
            use(home.pin(manifest, mark), earlier);
        } catch (IOException e) {
            folder.warnings()
                    .accept("Neither the backup's folder nor your home folder can be written to (" + e.getMessage()
                            + "). If this is interrupted, let no backup run until it has finished.");
        }
        return manifest;
    }

    private void use(Path pin, List<Path> earlier) {
        inUse = pin;
        if (!earlier.contains(pin)) {
            spare.add(pin);
        }
    }

    private List<Path> pins() throws IOException {
        return Stream.concat(folder.pins().stream(), home.pins().stream()).toList();
    }

    /** Empty if the file is missing, damaged or unreadable. */
    Optional<byte[]> read(Path file) {
        return folder.read(file).or(() -> home.read(file));
    }

    /** Begins with the newest backup, or carries on with the one that the cluster has begun. Returns which. */
    Manifest begin(Manifest newest, Map<String, Long> needs, HarborClient client)
            throws IOException, InterruptedException {
        try {
            offer(newest, needs, client);
            spare.remove(inUse);
            return newest;
        } catch (RefusedException refusal) {
            // Another restore may have begun with the same backup, and still needs its pin.
            List<Path> ownFirst = pins().stream()
                    .sorted(Comparator.comparing(pin -> !isOwn(pin)))
                    .toList();
            for (Path pin : ownFirst) {
                Optional<Manifest> earlier = folder.pinnedBy(pin);
                if (earlier.isPresent() && isTaken(earlier.get(), needs, client)) {
                    inUse = pin;
                    return earlier.get();
                }
            }
            throw refusal;
        }
    }

    /** Lets the next backup delete what only this restore, or an earlier try at it, needed. */
    void onFinished() throws IOException {
        pins().stream().filter(pin -> pin.equals(inUse) || isOwn(pin)).forEach(spare::add);
    }

    private boolean isOwn(Path pin) {
        return pin.toString().endsWith("-" + mark);
    }

    @Override
    public void close() throws IOException {
        for (Path pin : spare) {
            try {
                Files.deleteIfExists(pin);
            } catch (IOException e) {
                folder.warnings().accept(pin + " is no longer needed, but cannot be deleted");
            }
        }
        home.deleteUnlessPinned();
        if (lock != null) {
            lock.close();
        }
    }

    private static boolean isTaken(Manifest manifest, Map<String, Long> needs, HarborClient client)
            throws IOException, InterruptedException {
        try {
            offer(manifest, needs, client);
            return true;
        } catch (RefusedException e) {
            return false;
        }
    }

    private static void offer(Manifest manifest, Map<String, Long> needs, HarborClient client)
            throws IOException, InterruptedException {
        var order = new TreeMap<String, Object>(needs);
        order.put("backup", manifest.cluster() + "/" + manifest.time());
        Retries.patiently(() -> client.post("/v1/restore", Json.MAPPER.writeValueAsBytes(order)));
    }
}
