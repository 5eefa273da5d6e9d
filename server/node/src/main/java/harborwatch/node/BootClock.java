package harborwatch.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * The time since the machine booted. Unlike {@link System#nanoTime} it runs on while the machine is suspended, so a node
 * that wakes knows that it has been away.
 */
final class BootClock {
    private static final int CLOCK_BOOTTIME = 7;
    private static final MethodHandle CLOCK_GETTIME = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
                    Linker.Option.critical(true));

    private BootClock() {}

    static long millis() {
        long[] secondsAndNanos = new long[2];
        int status;
        try {
            status = (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, MemorySegment.ofArray(secondsAndNanos));
        } catch (Throwable e) {
            throw new IllegalStateException("the clock cannot be read", e);
        }
        if (status != 0) {
            throw new IllegalStateException("this system has no CLOCK_BOOTTIME; a node needs Linux");
        }
        return secondsAndNanos[0] * 1_000 + secondsAndNanos[1] / 1_000_000;
    }
}
