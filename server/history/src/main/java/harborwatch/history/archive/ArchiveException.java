package harborwatch.history.archive;

/** The archive cannot be used now, or one of its objects cannot. The message is for the operator. */
public final class ArchiveException extends RuntimeException {
    private final boolean isDamage;

    private ArchiveException(String message, boolean isDamage) {
        super(message);
        this.isDamage = isDamage;
    }

    public static ArchiveException unusable(String why) {
        return new ArchiveException("the archive cannot be used: " + why, false);
    }

    static ArchiveException withoutManifest(int shard) {
        return unusable("shard " + shard
                + " had a manifest there, and now has none; if it is lost for good, name another folder or prefix");
    }

    public static ArchiveException disagreement() {
        return new ArchiveException(
                "the archive was last written with other retentions than this node's; give all nodes the same", false);
    }

    public static ArchiveException missing(String object) {
        return new ArchiveException("the archive's object " + object + " is missing", true);
    }

    static ArchiveException damaged(String object) {
        return new ArchiveException("the archive's object " + object + " is damaged", true);
    }

    /** If so, the store works and waiting will not help. */
    public boolean isDamage() {
        return isDamage;
    }
}
