package harborwatch.storage.raft;

import java.lang.reflect.Field;

/** Every private field of Ratis's that the log reaches into, for what Ratis has no setting for. */
enum RatisField {
    CACHE_THREAD("raftlog.segmented.SegmentedRaftLog", "cacheEviction"),
    LOG_WRITER("raftlog.segmented.SegmentedRaftLog", "fileLogWorker"),
    OPEN_FILE("raftlog.segmented.SegmentedRaftLogWorker", "out"),
    CHECKSUM("raftlog.segmented.SegmentedRaftLogOutputStream", "checksum"),
    REPLY_POOL("impl.RaftServerImpl", "serverExecutor");

    @SuppressWarnings("ImmutableEnumChecker") // Only made accessible, once.
    private final Field field;

    RatisField(String className, String name) {
        field = find(className, name);
    }

    static Field find(String className, String name) {
        try {
            Field found = Class.forName("org.apache.ratis.server." + className).getDeclaredField(name);
            found.setAccessible(true);
            return found;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(
                    "this Ratis has no field %s.%s; find what replaced it, and change RatisField"
                            .formatted(className, name),
                    e);
        }
    }

    Object get(Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException e) {
            throw new LinkageError("cannot read " + field, e);
        }
    }

    void set(Object owner, Object value) {
        try {
            field.set(owner, value);
        } catch (IllegalAccessException e) {
            throw new LinkageError("cannot set " + field, e);
        }
    }
}
