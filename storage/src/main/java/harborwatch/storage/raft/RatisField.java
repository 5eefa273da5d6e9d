package harborwatch.storage.raft;

import java.lang.reflect.Field;

/** A private field of Ratis's, for what it has no setting for. The version is pinned, and any test would fail here. */
final class RatisField {
    private final Field field;

    RatisField(String className, String name) {
        try {
            field = Class.forName("org.apache.ratis.server." + className).getDeclaredField(name);
            field.setAccessible(true);
        } catch (ReflectiveOperationException e) {
            throw mismatch(e);
        }
    }

    Object get(Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException e) {
            throw mismatch(e);
        }
    }

    void set(Object owner, Object value) {
        try {
            field.set(owner, value);
        } catch (IllegalAccessException e) {
            throw mismatch(e);
        }
    }

    private static LinkageError mismatch(ReflectiveOperationException cause) {
        return new LinkageError("this is not the Ratis that the log was written for", cause);
    }
}
