package harborwatch.cli.cluster;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has Linux supply the heap's pages before they are needed. A virtual machine's host can take 2.5 ms for each fresh
 * megabyte, and a collection that meets some stops the node meanwhile. {@code AlwaysPreTouch} would delay the start, act
 * inside a pause whenever the heap grows, and take no notice of a small machine. See journal/cold-start.md.
 */
final class HeapPages {
    private static final Logger log = LoggerFactory.getLogger(HeapPages.class);
    private static final Path MAPPINGS = Path.of("/proc/self/maps");
    private static final Pattern ANONYMOUS = Pattern.compile("([0-9a-f]+)-([0-9a-f]+) rw-p 0+ 00:00 0 *");
    /** It changes no byte, so it is harmless wherever it lands. */
    private static final int MADV_POPULATE_WRITE = 23;
    /** Other threads cannot map memory during a call. */
    private static final long STEP_BYTES = 2 << 20;

    private static final long GAP_NS = 1_000_000;

    record Range(long from, long to) {}

    private HeapPages() {}

    /** Does nothing unless each node on this host has twice its heap. */
    static void fetchInBackground(long nodesOnThisHost) {
        long heapBytes = Runtime.getRuntime().totalMemory();
        Thread.ofPlatform().name("heap-pages").daemon().start(() -> {
            long memory = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                    .getTotalMemorySize();
            try {
                if (memory / nodesOnThisHost >= 2 * heapBytes && Files.exists(MAPPINGS)) {
                    heapAmong(Files.readAllLines(MAPPINGS), heapBytes).ifPresent(HeapPages::fetch);
                }
            } catch (IOException | UnsupportedOperationException e) {
                log.debug("heap-pages-not-fetched", e);
            }
        });
    }

    /** No other mapping of a new process is that large. */
    static Optional<Range> heapAmong(List<String> mappings, long heapBytes) {
        return mappings.stream()
                .map(ANONYMOUS::matcher)
                .filter(Matcher::matches)
                .map(line ->
                        new Range(Long.parseUnsignedLong(line.group(1), 16), Long.parseUnsignedLong(line.group(2), 16)))
                .filter(range -> range.to - range.from >= heapBytes / 2)
                .findFirst();
    }

    /** Stops at the first error, as from a kernel before 5.14. */
    @SuppressWarnings("restricted")
    private static void fetch(Range heap) {
        Linker linker = Linker.nativeLinker();
        MethodHandle madvise = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        try {
            int status = 0;
            for (long at = heap.from; at < heap.to && status == 0; at += STEP_BYTES) {
                status = (int) madvise.invokeExact(at, Math.min(STEP_BYTES, heap.to - at), MADV_POPULATE_WRITE);
                // A start maps memory hundreds of times. With no gaps, each would wait for a whole call.
                LockSupport.parkNanos(GAP_NS);
            }
        } catch (Throwable impossible) {
            throw new IllegalStateException("a C function threw", impossible);
        }
    }
}
