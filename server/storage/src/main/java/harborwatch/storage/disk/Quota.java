package harborwatch.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** What a user or a group may store on a disk. A file system leaves it out of the free space that it states. */
record Quota(long limitBytes, long usedBytes) {
    /** Since Linux 5.14. The C library has no function for it. */
    private static final long SYS_QUOTACTL_FD = 443;

    private static final long GET_USERS_QUOTA = 0x8000_0700L;
    private static final long GET_GROUPS_QUOTA = 0x8000_0701L;
    private static final int O_CLOEXEC = 0x8_0000;
    private static final int DQBLK_WORDS = 9;

    private static final MethodHandle OPEN =
            function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle CLOSE = function("close", FunctionDescriptor.ofVoid(JAVA_INT));
    private static final MethodHandle USER = function("geteuid", FunctionDescriptor.of(JAVA_INT));
    private static final MethodHandle GROUP = function("getegid", FunctionDescriptor.of(JAVA_INT));
    private static final MethodHandle SYSCALL = function(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT, ADDRESS),
            Linker.Option.firstVariadicArg(1));

    /** Those that bind this process in a folder. */
    static List<Quota> in(Path folder) {
        var quotas = new ArrayList<Quota>();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment answer = arena.allocate(JAVA_LONG, DQBLK_WORDS);
            int file = (int) OPEN.invokeExact(arena.allocateFrom(folder.toString()), O_CLOEXEC);
            for (long question : List.of(GET_USERS_QUOTA, GET_GROUPS_QUOTA)) {
                int id = (int) (question == GET_USERS_QUOTA ? USER : GROUP).invokeExact();
                if ((long) SYSCALL.invokeExact(SYS_QUOTACTL_FD, file, question, id, answer) == 0) {
                    quotas.add(of(answer.toArray(JAVA_LONG)));
                }
            }
            CLOSE.invokeExact(file);
        } catch (Throwable impossible) {
            throw new IllegalStateException("a C function threw", impossible);
        }
        return quotas;
    }

    /** A {@code struct dqblk} begins with the hard and the soft limit in KiB, or 0 for none, and the bytes in use. A soft limit hardens in time. */
    static Quota of(long... dqblk) {
        long limitKib =
                LongStream.of(dqblk[0], dqblk[1]).filter(limit -> limit > 0).reduce(Long.MAX_VALUE >> 10, Math::min);
        return new Quota(limitKib << 10, dqblk[2]);
    }

    private static MethodHandle function(String name, FunctionDescriptor type, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        @SuppressWarnings("restricted")
        MethodHandle handle = linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type, options);
        return handle;
    }
}
