package harborwatch.stream.shard;

/** Keeps what a tracker failed on, for whoever mends the tracker, and raises the alarm. */
public interface Evidence {
    /** For a trial run, whose input can be made again. */
    Evidence NONE = (_, _) -> {};

    /** Returns once the bytes are durable. {@code name} has only letters, digits and hyphens. */
    void keep(String name, byte[] bytes);
}
