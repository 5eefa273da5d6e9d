package harborwatch.history;

import harborwatch.history.archive.ArchiveException;
import harborwatch.history.archive.ObjectStore;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Objects in memory. It can be down, and can fail amid a worker's changes as a kill would. */
final class FlakyStore implements ObjectStore {
    final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
    final AtomicLong reads = new AtomicLong();
    volatile boolean isDown;
    volatile boolean overwrites;
    /** Runs before and after each change. */
    volatile Consumer<String> aroundChange = _ -> {};

    @Override
    public boolean create(String name, byte[] content) {
        check();
        aroundChange.accept(name);
        boolean isNew = objects.putIfAbsent(name, content) == null;
        aroundChange.accept(name);
        return isNew || overwrites;
    }

    @Override
    public byte[] read(String name) {
        return read(name, 0, Integer.MAX_VALUE);
    }

    @Override
    public byte[] read(String name, long offset, int length) {
        check();
        reads.incrementAndGet();
        byte[] object = objects.get(name);
        if (object == null) {
            throw ArchiveException.missing(name);
        }
        return Arrays.copyOfRange(
                object, (int) Math.min(offset, object.length), (int) Math.min(offset + length, object.length));
    }

    @Override
    public List<String> list(String prefix) {
        check();
        return List.copyOf(objects.subMap(prefix, prefix + Character.MAX_VALUE).keySet());
    }

    @Override
    public void delete(String name) {
        check();
        aroundChange.accept(name);
        objects.remove(name);
        aroundChange.accept(name);
    }

    long bytes(String part) {
        return objects.entrySet().stream()
                .filter(each -> each.getKey().contains(part))
                .mapToLong(each -> each.getValue().length)
                .sum();
    }

    private void check() {
        if (isDown) {
            throw ArchiveException.unusable("it is down");
        }
    }
}
