package harborwatch.stream.log;

import java.util.function.BiPredicate;

/** Keeps nothing and misses nothing, for running a machine's code only to compile it, time it or read a checkpoint. */
public final class ForgetfulStore implements KeyValueStore {
    @Override
    public void put(byte[] key, byte[] value) {}

    @Override
    public void deleteRange(byte[] from, byte[] to) {}

    @Override
    public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {}

    @Override
    public long bytesOnDisk() {
        return 0;
    }

    @Override
    public void markDamaged(String why) {}
}
