package harborwatch.model;

/**
 * The cluster levels that a release can run at. A level stands for all that nodes store and say to each other. A release reads
 * every level in its range, and writes the cluster's, so that two neighbouring releases can run together. See docs/formats.md.
 */
public record Levels(int lowest, int highest) {
    /** That of stored data which names none. No node runs at it any more. */
    public static final int FIRST = 1;

    /** That of 0.11.0 and 0.12.0. */
    public static final int SECOND = 2;

    /** That of 0.13.0. */
    public static final int THIRD = 3;

    /** That of 0.14.0. */
    public static final int FOURTH = 4;

    /** Raise the highest in a release that writes anything which the one before cannot read, and keep that one's in the range. */
    public static final Levels OWN = new Levels(THIRD, FOURTH);

    public boolean includes(int level) {
        return level >= lowest && level <= highest;
    }

    public void write(ByteWriter out) {
        out.putVarint(lowest).putVarint(highest);
    }

    public static Levels read(ByteReader in) {
        return new Levels(in.getVarintAsInt(), in.getVarintAsInt());
    }

    @Override
    public String toString() {
        return lowest == highest ? "level " + lowest : "levels " + lowest + " to " + highest;
    }
}
