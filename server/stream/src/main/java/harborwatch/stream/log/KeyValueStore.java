package harborwatch.stream.log;

import harborwatch.model.ByteReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * A replica's sorted store on disk, for state too large for {@link LogMachine#checkpoint}. What was written before
 * a checkpoint is part of it, and is copied to new replicas with it. Later writes may or may not survive a crash,
 * so replaying entries must write the same keys again.
 */
public interface KeyValueStore {
    /** On the machine's thread. */
    void put(byte[] key, byte[] value);

    /** The same for a value that lies in an array which is not kept. */
    default void put(byte[] key, ByteBuffer value) {
        put(key, new ByteReader(value).getRest());
    }

    /** The same for each key and value. Small ones cost far less together. */
    default void putAll(List<Map.Entry<byte[], byte[]>> entries) {
        entries.forEach(entry -> put(entry.getKey(), entry.getValue()));
    }

    /** On the machine's thread. The end is exclusive. */
    void deleteRange(byte[] from, byte[] to);

    /** On any thread: visits keys in unsigned order, the end excluded, until the visitor returns false. */
    void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor);

    long bytesOnDisk();

    /** On any thread: something that was written is missing. A replica then takes a peer's store in place of this. */
    default void markDamaged(String why) {
        throw new IllegalStateException(why);
    }

    /**
     * Where to keep bulky values whose keys only rise, and are deleted from the lowest on, so that the store need never
     * rewrite them. A deletion there may leave the end of its range in place, and takes effect only once all earlier
     * writes are durable. Their keys must differ from all others.
     */
    default KeyValueStore series() {
        return this;
    }
}
