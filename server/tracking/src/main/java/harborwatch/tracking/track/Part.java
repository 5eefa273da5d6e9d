package harborwatch.tracking.track;

/** Ties a hidden track to the one that shows its object; see {@code Parts}. */
public final class Part {

    /** The track that it was matched with, which may be a part itself. */
    public final long peerId;

    /** Since when it has not seemed to be a part, or zero. */
    public long strayedAwakeMs;

    public Part(long peerId) {
        this.peerId = peerId;
    }
}
