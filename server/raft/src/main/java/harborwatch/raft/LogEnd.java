package harborwatch.raft;

/** The last entry of a log, or of a part of one. Indexes start at 0, and terms at 1. */
public record LogEnd(long term, long index) {
    public static final LogEnd EMPTY = new LogEnd(0, -1);

    /** Whether the other log is more up to date, as an election judges that. */
    public boolean isBefore(LogEnd other) {
        return term != other.term ? term < other.term : index < other.index;
    }

    // Each step compares a few. A record's own goes through method handles, which the compiler does not inline so deep.
    @Override
    public boolean equals(Object other) {
        return other instanceof LogEnd it && term == it.term && index == it.index;
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(term) + Long.hashCode(index);
    }

    LogEnd max(LogEnd other) {
        return isBefore(other) ? other : this;
    }
}
