package harborwatch.stream.commit;

/**
 * Where a commit lies in its shard's log.
 *
 * @param index the log's index of the entry
 * @param sequence counts only the records that passed the fence, and skips ahead after an outage
 */
public record LogPosition(long index, long sequence) {
    /** Before the first commit. */
    public static final LogPosition START = new LogPosition(-1, 0);
}
