package harborwatch.feeds.decode;

/** Why a message gave no observation. The reason holds no text from the input, so that skips can be counted by it. */
public record Skip(Cause cause, String reason) {
    public enum Cause {
        /** A sound message with nothing in it to track. */
        NO_POSITION,
        DAMAGED,
        /** The reason names the option that would let it be decoded. */
        NEEDS_OPTION
    }

    public static final Skip OUR_OWN = noPosition("one of our own tracks, relayed back");

    /** The source itself says that the object does not exist. */
    public static final Skip NOT_REAL = noPosition("a simulated, test or field monitor target");

    public static final Skip OBSTACLE = noPosition("a mast or another obstacle that announces itself");

    public static Skip noPosition(String reason) {
        return new Skip(Cause.NO_POSITION, reason);
    }

    public static Skip damaged(String reason) {
        return new Skip(Cause.DAMAGED, reason);
    }

    public static Skip needsOption(String reason) {
        return new Skip(Cause.NEEDS_OPTION, reason);
    }
}
