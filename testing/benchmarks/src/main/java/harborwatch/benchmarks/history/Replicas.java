package harborwatch.benchmarks.history;

import harborwatch.node.config.ClusterFolder;
import harborwatch.storage.disk.Checkpoint;
import harborwatch.storage.disk.ReplicaFolder;
import harborwatch.stream.log.KeyValueStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiPredicate;

/** The stores of all of a shard's replicas in a stopped local cluster, written as one. */
final class Replicas implements KeyValueStore, Closeable {
    private final Map<ReplicaFolder, Checkpoint> folders = new LinkedHashMap<>();

    Replicas(ClusterFolder cluster, int shard) throws IOException {
        for (int node : cluster.nodes()) {
            Path logs = cluster.config(node).data().resolve("logs");
            Path path = logs.resolve("group_" + shard);
            if (Files.exists(path)) {
                var folder = new ReplicaFolder(path, shard);
                folders.put(folder, folder.open().orElseThrow(() -> new IOException(path + " has no checkpoint yet")));
            }
        }
        if (folders.isEmpty()) {
            throw new IOException("no node has shard " + shard + "; run the cluster once first");
        }
    }

    @Override
    public void put(byte[] key, byte[] value) {
        folders.keySet().forEach(folder -> folder.store().put(key, value));
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
        folders.keySet().forEach(folder -> folder.store().deleteRange(from, to));
    }

    @Override
    public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        folders.keySet().iterator().next().store().scan(from, to, visitor);
    }

    @Override
    public long bytesOnDisk() {
        return folders.keySet().iterator().next().store().bytesOnDisk();
    }

    @Override
    public void close() throws IOException {
        for (Map.Entry<ReplicaFolder, Checkpoint> replica : folders.entrySet()) {
            replica.getKey().save(replica.getValue());
            replica.getKey().close();
        }
    }
}
