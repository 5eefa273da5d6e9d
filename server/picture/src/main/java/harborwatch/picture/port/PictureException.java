package harborwatch.picture.port;

import java.util.Collection;

/** Why a read fails or a subscription ends. The message is for the client. */
public final class PictureException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public enum Reason {
        /** The request can never succeed. */
        INVALID,
        /** The log no longer has the updates that follow a cursor. */
        GONE,
        /** Another node, or this one later, may do better. */
        UNAVAILABLE,
        /** This node has more reads than time for them. */
        BUSY
    }

    private final Reason reason;

    public PictureException(Reason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    public static PictureException cutOff() {
        return new PictureException(Reason.UNAVAILABLE, "this node hears no commits; ask another node");
    }

    public static PictureException busy() {
        return new PictureException(Reason.BUSY, "this node has more reads than time; ask again, on any node");
    }

    public static PictureException unconfirmed(Collection<Integer> shards) {
        return new PictureException(
                Reason.UNAVAILABLE,
                "shards " + shards + " have no quorum or are out of this node's reach; ask again, on any node");
    }

    public Reason reason() {
        return reason;
    }
}
