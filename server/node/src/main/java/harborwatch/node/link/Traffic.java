package harborwatch.node.link;

import harborwatch.stream.cluster.Lane;

/** The kinds of bytes that share a {@link LinkBudget}, in the order in which they get what is spare. */
public enum Traffic {
    /** Heartbeats, votes and small requests, which neither wait nor count. */
    SMALL,
    /** Appends, and what a commit owes: answers and transfers. The logs' own windows bound them, so they never wait. */
    LOGS,
    /** What will soon be sent anew, such as ghosts. */
    RENEWED,
    FORWARD,
    /** The answers that live screens and streams wait for. */
    NEWS,
    /** The snapshots and backlogs that new screens and streams wait for. */
    CATCHING_UP,
    BULK,
    /** Apart from the other bulk, which would otherwise wait for a checkpoint's copy. */
    REPLIES;

    private static final int SMALL_BYTES = 1 << 10;

    /** Requests keep no order, so a small one need not wait. */
    public static Traffic ofRequest(Lane lane, int bytes) {
        return bytes <= SMALL_BYTES ? SMALL : of(lane);
    }

    /** For readers, see {@link harborwatch.stream.cluster.Peers#respondToReaders}. */
    public static Traffic ofReply(Lane lane, int bytes, boolean isForReaders) {
        return switch (ofRequest(lane, bytes)) {
            case SMALL -> SMALL;
            case LOGS -> LOGS;
            case FORWARD -> NEWS;
            default -> isForReaders ? CATCHING_UP : REPLIES;
        };
    }

    /** Whether it comes all at once, after a rest. */
    boolean comesInBursts() {
        return this == CATCHING_UP || this == REPLIES;
    }

    /** Frames of two kinds may be on their way in pieces at once. A connection joins each stream's pieces apart. */
    int streamOfPieces() {
        return switch (this) {
            case NEWS, REPLIES -> 1;
            case CATCHING_UP -> 2;
            default -> 0;
        };
    }

    public static Traffic of(Lane lane) {
        return switch (lane) {
            case HEARTBEAT -> SMALL;
            case STREAM -> LOGS;
            case FORWARD -> FORWARD;
            case BULK -> BULK;
        };
    }
}
