package harborwatch.stream.commit;

/**
 * Where a commit lies in its shard's log.
 *
 * @param index the log's index of the entry
 * @param sequence counts only the records that passed the fence, from 1 and without gaps
 */
public record Position(long index, long sequence) {
    /** Before the first commit. */
    public static final Position START = new Position(-1, 0);
}
