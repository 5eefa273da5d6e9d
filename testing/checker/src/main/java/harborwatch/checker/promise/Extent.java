package harborwatch.checker.promise;

/** Which of the live tracks a read claims to hold. */
public enum Extent {
    WORLD,
    /** Those in the judge's harbor box. */
    HARBOR,
    /** It says itself that some of its shards are stale. */
    SOME
}
