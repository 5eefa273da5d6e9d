package harborwatch.clustersim;

import harborwatch.stream.log.KeyValueStore;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/** A replica's store. It outlives its process, and reaches another replica, only as part of a checkpoint. */
final class SimulatedStore implements KeyValueStore {
    final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);

    @Override
    public void put(byte[] key, byte[] value) {
        entries.put(key, value);
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
        entries.subMap(from, to).clear();
    }

    @Override
    public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        var _ = entries.subMap(from, to).entrySet().stream()
                .allMatch(entry -> visitor.test(entry.getKey(), entry.getValue()));
    }

    @Override
    public long bytesOnDisk() {
        return 0;
    }
}
