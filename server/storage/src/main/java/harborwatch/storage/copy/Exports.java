package harborwatch.storage.copy;

import harborwatch.storage.disk.Checkpoint;
import harborwatch.storage.disk.DurableFiles;
import harborwatch.storage.disk.ReplicaFolder;
import harborwatch.storage.machine.Delivery;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** The checkpoints that peers are copying from one replica. Each pins the log after it until it has lain unused. */
public final class Exports {
    private static final Duration UNUSED_LIFE = Duration.ofSeconds(30);

    /** The files are hard links, so the store carries on beside them. */
    record Export(long id, long index, List<Path> files) {}

    private final ReplicaFolder folder;
    private final Delivery delivery;
    private final Map<Long, Export> exports = new ConcurrentHashMap<>();
    private final Map<Long, Long> lastUsedNs = new ConcurrentHashMap<>();

    public Exports(ReplicaFolder folder, Delivery delivery) {
        this.folder = folder;
        this.delivery = delivery;
    }

    Export begin(long leastIndex) throws IOException {
        if (delivery.lastIndex() < leastIndex) {
            throw new IOException("this replica has not reached entry " + leastIndex);
        }
        Checkpoint checkpoint = delivery.capture();
        long id = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
        lastUsedNs.put(id, System.nanoTime());
        folder.export(checkpoint, path(id));
        Export export = new Export(id, checkpoint.end().index(), DurableFiles.list(path(id)));
        exports.put(id, export);
        return export;
    }

    byte[] read(long id, int fileNumber, long offset, int maxBytes) throws IOException {
        Export export = exports.get(id);
        if (export == null) {
            throw new IOException("the copy has expired");
        }
        lastUsedNs.put(id, System.nanoTime());
        Path path = export.files().get(fileNumber);
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            byte[] bytes = new byte[Math.clamp(file.length() - offset, 0, maxBytes)];
            file.seek(offset);
            file.readFully(bytes);
            return bytes;
        } catch (IOException e) {
            if (ReplicaFolder.isDispensable(path)) {
                return new byte[0];
            }
            throw e;
        }
    }

    /** Deletes the unused exports, and returns the highest index up to which the others let the log be cut. */
    public long expire() throws IOException {
        for (Map.Entry<Long, Long> use : Map.copyOf(lastUsedNs).entrySet()) {
            if (System.nanoTime() - use.getValue() > UNUSED_LIFE.toNanos()) {
                exports.remove(use.getKey());
                DurableFiles.delete(path(use.getKey()));
                lastUsedNs.remove(use.getKey());
            }
        }
        // The entry at the checkpoint stays too: the leader must name it when it sends the next.
        return exports.values().stream()
                .mapToLong(export -> export.index() - 1)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private Path path(long id) {
        return folder.outgoing().resolve(Long.toString(id));
    }
}
