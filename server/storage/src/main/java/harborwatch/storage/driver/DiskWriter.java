package harborwatch.storage.driver;

import harborwatch.raft.Write;
import harborwatch.storage.disk.LogFiles;
import harborwatch.storage.disk.ReplicaFolder;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The thread that makes one log's writes durable, so that a stalled disk holds up nothing else. It then takes Raft's
 * next step itself, and so sends the entry on, or confirms it, without waking another thread.
 */
final class DiskWriter implements Closeable {
    private final ReplicaFolder folder;
    private final LogFiles files;
    private final Driver driver;
    private final RunningLog log;
    private final Thread thread;
    private final AtomicReference<@Nullable Write> next = new AtomicReference<>();

    DiskWriter(int group, ReplicaFolder folder, LogFiles files, Driver driver, RunningLog log) {
        this.folder = folder;
        this.files = files;
        this.driver = driver;
        this.log = log;
        thread = Thread.ofPlatform().name("log-" + group + "-write").daemon().unstarted(this::run);
    }

    void start() {
        thread.start();
    }

    void begin(Write write) {
        if (next.getAndSet(write) != null) {
            throw new IllegalStateException("two writes are under way");
        }
        if (!isCurrentThread()) {
            LockSupport.unpark(thread);
        }
    }

    boolean isCurrentThread() {
        return thread.equals(Thread.currentThread());
    }

    private void run() {
        try {
            while (!log.isStopped()) {
                Write write = next.getAndSet(null);
                if (write == null) {
                    driver.parkMinding(log);
                    continue;
                }
                if (write.state() != null) {
                    folder.save(write.state());
                }
                files.write(write.entries(), write.alone());
                log.onWritten();
                driver.measureRoom();
            }
        } catch (IOException | RuntimeException e) {
            log.fail(e);
        }
    }

    /** For a log that has stopped. */
    @Override
    public void close() throws IOException {
        LockSupport.unpark(thread);
        try (files) {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }
}
