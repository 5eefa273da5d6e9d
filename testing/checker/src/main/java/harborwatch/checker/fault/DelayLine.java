package harborwatch.checker.fault;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Carries packets between TUN devices, each a fixed time late. Many kernels are built without {@code netem}. */
final class DelayLine implements AutoCloseable {
    private static final int READ_AND_WRITE = 2;
    private static final long TUNSETIFF = 0x400454ca;
    /** A device of bare IP packets. */
    private static final short TUN_WITHOUT_HEADER = 0x1001;

    private static final int REQUEST_BYTES = 40;
    private static final int NAME_BYTES = 16;
    private static final int PACKET_BYTES = 1500;
    private static final int LAST_BYTE_OF_DESTINATION = 19;

    private static final MethodHandle OPEN = function("open", JAVA_INT, ADDRESS, JAVA_INT);
    private static final MethodHandle IOCTL = function("ioctl", JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
    private static final MethodHandle READ = function("read", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
    private static final MethodHandle WRITE = function("write", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
    private static final MethodHandle CLOSE = function("close", JAVA_INT, JAVA_INT);

    private final long delayMs;
    private final Map<Integer, Integer> devices = new ConcurrentHashMap<>();
    private final MemorySegment leaving = Arena.ofAuto().allocate(PACKET_BYTES);
    private final ScheduledExecutorService line = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("delay-line").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());

    DelayLine(long delayMs) {
        this.delayMs = delayMs;
    }

    /** Makes the device of the node whose address ends in that number. It is read until it is deleted. */
    void add(int node, String name) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            int device = (int) call(OPEN, arena.allocateFrom("/dev/net/tun"), READ_AND_WRITE);
            MemorySegment request = arena.allocate(REQUEST_BYTES, Long.BYTES);
            request.setString(0, name);
            request.set(JAVA_SHORT, NAME_BYTES, TUN_WITHOUT_HEADER);
            if (device < 0 || call(IOCTL, device, TUNSETIFF, request) < 0) {
                throw new IOException("cannot make the device " + name + " through /dev/net/tun");
            }
            devices.put(node, device);
            Thread.ofPlatform().name(name).daemon().start(() -> carryFrom(device));
        }
    }

    private void carryFrom(int device) {
        MemorySegment arriving = Arena.ofAuto().allocate(PACKET_BYTES);
        for (long length; (length = call(READ, device, arriving, (long) PACKET_BYTES)) > 0; ) {
            byte[] packet = arriving.asSlice(0, length).toArray(JAVA_BYTE);
            var _ = line.schedule(() -> deliver(packet), delayMs, TimeUnit.MILLISECONDS);
        }
    }

    private void deliver(byte[] packet) {
        Integer device = packet[0] >> 4 == 4 ? devices.get((int) packet[LAST_BYTE_OF_DESTINATION]) : null;
        if (device != null) {
            call(WRITE, device, leaving.copyFrom(MemorySegment.ofArray(packet)), (long) packet.length);
        }
    }

    /** After the devices have been deleted. */
    @Override
    public void close() {
        line.close();
        devices.values().forEach(device -> call(CLOSE, device));
    }

    private static long call(MethodHandle function, Object... arguments) {
        try {
            return ((Number) function.invokeWithArguments(arguments)).longValue();
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    @SuppressWarnings("restricted") // Java has no ioctl.
    private static MethodHandle function(String name, MemoryLayout result, MemoryLayout... arguments) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, arguments));
    }
}
