package harborwatch.storage.copy;

import harborwatch.storage.disk.DurableFiles;
import harborwatch.storage.disk.ReplicaFolder;
import harborwatch.storage.machine.Delivery;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The checkpoints that peers are copying from one replica. Each pins the log after it until it has lain unused. */
public final class Exports {
    private static final Duration UNUSED_LIFE = Duration.ofSeconds(30);

    /** Short of that life, so that the asker has time to begin reading. */
    private static final Duration OFFERED_AGAIN_FOR = Duration.ofSeconds(25);

    /** The files are hard links, so the store carries on beside them. */
    record Export(long id, long index, List<Path> files) {}

    private final ReplicaFolder folder;
    private final Delivery delivery;
    private final BooleanSupplier isGateOpen;
    private final Map<Long, Export> exports = new ConcurrentHashMap<>();
    private final Map<Long, Long> lastUsedNs = new ConcurrentHashMap<>();
    private @Nullable Export last;
    private long lastMadeNs;

    public Exports(ReplicaFolder folder, Delivery delivery, BooleanSupplier isGateOpen) {
        this.isGateOpen = isGateOpen;
        this.folder = folder;
        this.delivery = delivery;
    }

    /**
     * Makes one at a time, and offers the last again. An asker that keeps giving up, for want of time or room, then costs
     * little, and in the end finds one ready. Asking does not renew it, or such an asker would pin the log for good.
     */
    synchronized Export begin(long leastIndex) throws IOException {
        if (last != null && last.index >= leastIndex && System.nanoTime() - lastMadeNs < OFFERED_AGAIN_FOR.toNanos()) {
            return last;
        }
        if (folder.store().damage() != null || !isGateOpen.getAsBoolean()) {
            throw new IOException("this replica is damaged, or has yet to catch up");
        }
        if (delivery.lastIndex() < leastIndex) {
            throw new IOException("this replica has not reached entry " + leastIndex);
        }
        long id = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
        try {
            delivery.capture(checkpoint -> {
                folder.export(checkpoint, path(id));
                last = new Export(id, checkpoint.end().index(), DurableFiles.list(path(id)));
            });
        } catch (IOException e) {
            DurableFiles.delete(path(id));
            throw e;
        }
        lastMadeNs = System.nanoTime();
        exports.put(id, Objects.requireNonNull(last));
        lastUsedNs.put(id, lastMadeNs);
        return last;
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
