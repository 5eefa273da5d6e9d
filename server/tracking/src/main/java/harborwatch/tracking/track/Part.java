package harborwatch.tracking.track;

/** Ties a hidden track to the one that shows its object; see {@code Parts}. */
public final class Part {

    /** The track that it was matched with, which may be a part itself. */
    public final long peerId;

    /** How far the antenna is from this echo, along the course and to its right, and as of which fix. */
    public double aheadM;

    public double rightM;
    public long fixMs = Long.MIN_VALUE;
    /** Since when it has not seemed to be a part, or zero. */
    public long strayedAwakeMs;

    public Part(long peerId) {
        this.peerId = peerId;
    }
}
