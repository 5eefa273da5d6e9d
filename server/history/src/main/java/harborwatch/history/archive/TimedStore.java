package harborwatch.history.archive;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Gives up on a store that hangs, as a mount does or an upload that nobody reads. The calls run on threads of their own,
 * since a virtual thread that waits for a file would keep its carrier from all other reads of history.
 */
record TimedStore(ObjectStore store, Duration patience) implements ObjectStore {
    private static final ThreadPoolExecutor THREADS = new ThreadPoolExecutor(
            64,
            64,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("archive-store-", 1).daemon().factory());

    /** An upload can have tens of megabytes, and a shard tens of thousands of names. */
    private static final int BULK_OVER_READ = 10;

    static {
        THREADS.allowCoreThreadTimeOut(true);
    }

    TimedStore(ObjectStore store) {
        this(store, Duration.ofSeconds(40));
    }

    @Override
    public boolean create(String name, byte[] content) {
        return within(patience.multipliedBy(BULK_OVER_READ), () -> store.create(name, content));
    }

    @Override
    public byte[] read(String name) {
        return within(patience, () -> store.read(name));
    }

    @Override
    public byte[] read(String name, long offset, int length) {
        return within(patience, () -> store.read(name, offset, length));
    }

    @Override
    public List<String> list(String prefix) {
        return within(
                prefix.startsWith(Manifest.FOLDER) ? patience : patience.multipliedBy(BULK_OVER_READ),
                () -> store.list(prefix));
    }

    @Override
    public void delete(String name) {
        within(patience, Executors.callable(() -> store.delete(name), name));
    }

    private static <T> T within(Duration limit, Callable<T> call) {
        var task = new FutureTask<>(call);
        THREADS.execute(task);
        try {
            return task.get(limit.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof ArchiveException known
                    ? known
                    : ArchiveException.unusable(String.valueOf(e.getCause()));
        } catch (TimeoutException e) {
            THREADS.remove(task);
            throw ArchiveException.unusable("the store did not answer in " + limit.toSeconds() + " s");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            THREADS.remove(task);
            throw ArchiveException.unusable("the read was called off");
        }
    }
}
