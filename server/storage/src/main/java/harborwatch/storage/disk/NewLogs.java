package harborwatch.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The number from which on logs were made after this machine booted. It is kept with the {@link ProgressMark}s, so such a
 * log that has no mark has been promised nothing here, however often the node has restarted. Thread-safe.
 */
public final class NewLogs {
    private static final int UNKNOWN = Integer.MAX_VALUE;

    private final Path file;
    private int first;

    public NewLogs(Path markFolder) throws IOException {
        file = markFolder.resolve("first-new");
        first = Files.exists(file) ? ByteBuffer.wrap(Files.readAllBytes(file)).getInt() : UNKNOWN;
    }

    /** No log of this number or above exists yet. */
    public synchronized void onNoneFrom(int group) throws IOException {
        if (first == UNKNOWN) {
            save(group);
        }
    }

    /** Comes before a log's mark is deleted. */
    public synchronized void exclude(int group) throws IOException {
        if (includes(group)) {
            save(group + 1);
        }
    }

    public synchronized boolean includes(int group) {
        return group >= first;
    }

    private void save(int group) throws IOException {
        Path next = file.resolveSibling(file.getFileName() + ".next");
        Files.write(next, ByteBuffer.allocate(Integer.BYTES).putInt(group).array());
        DurableFiles.move(next, file);
        first = group;
    }
}
