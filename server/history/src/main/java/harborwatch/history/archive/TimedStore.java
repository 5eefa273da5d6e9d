package harborwatch.history.archive;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Gives up on a store that hangs, as a mount does or an upload that nobody reads. The calls run on threads of their own,
 * since a virtual thread that waits for a file would keep its carrier from all other reads of history.
 */
record TimedStore(ObjectStore store, Duration patience, Semaphore slowReads) implements ObjectStore {
    private static final ThreadPoolExecutor THREADS = new ThreadPoolExecutor(
            64,
            64,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("archive-store-", 1).daemon().factory());

    /** An upload can have tens of megabytes, and a shard tens of thousands of names. */
    private static final int BULK_OVER_READ = 10;
    /** Any more would take the room of the reads that need no archive. */
    private static final int MOST_SLOW_READS = 2;

    private static final int PATIENCE_OVER_SLOW = 20;

    static {
        THREADS.allowCoreThreadTimeOut(true);
    }

    TimedStore(ObjectStore store, Duration patience) {
        this(store, patience, new Semaphore(MOST_SLOW_READS));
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
        if (prefix.equals(Manifest.FOLDER)) {
            return beginRead();
        }
        return within(
                prefix.startsWith(Manifest.FOLDER) ? patience : patience.multipliedBy(BULK_OVER_READ),
                () -> store.list(prefix));
    }

    @Override
    public void delete(String name) {
        within(patience, Executors.callable(() -> store.delete(name), name));
    }

    /** Every read begins so. Only a few go on waiting for a store that is slow or hangs. */
    private List<String> beginRead() {
        if (slowReads.availablePermits() == 0) {
            throw crowded();
        }
        var answered = new CountDownLatch(1);
        FutureTask<List<String>> task = start(() -> {
            try {
                return store.list(Manifest.FOLDER);
            } finally {
                answered.countDown();
            }
        });
        if (Uninterruptibles.awaitUninterruptibly(answered, patience.dividedBy(PATIENCE_OVER_SLOW))) {
            return await(patience, task);
        }
        if (!slowReads.tryAcquire()) {
            THREADS.remove(task);
            throw crowded();
        }
        try {
            return await(patience, task);
        } finally {
            slowReads.release();
        }
    }

    private static ArchiveException crowded() {
        return ArchiveException.unusable("the store is slow, and other reads are waiting for it");
    }

    private static <T> T within(Duration limit, Callable<T> call) {
        return await(limit, start(call));
    }

    private static <T> FutureTask<T> start(Callable<T> call) {
        var task = new FutureTask<>(call);
        THREADS.execute(task);
        return task;
    }

    private static <T> T await(Duration limit, FutureTask<T> task) {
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
