package harborwatch.raft;

/** How far a replica has come: the highest term that it has seen, and its log. */
public record Progress(long term, LogEnd end) {
    public static final Progress NONE = new Progress(0, LogEnd.EMPTY);

    public Progress max(Progress other) {
        return new Progress(Math.max(term, other.term), end.max(other.end));
    }
}
