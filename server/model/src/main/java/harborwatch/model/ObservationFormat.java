package harborwatch.model;

/** What senders and nodes agree on about a request that carries observations. */
public final class ObservationFormat {
    /** The content type of {@link ObservationCodec}'s bytes. A body of any other type is JSON Lines. */
    public static final String BINARY_TYPE = "application/vnd.harborwatch.observations";

    /** Marks a request whose reports an earlier one may have saved. In overload they go ahead of their sender's others. */
    public static final String RESENT_HEADER = "Harbor-Resent";

    /** The milliseconds that a request's reports have waited at their sender, with earlier attempts. They count toward the 3 s. */
    public static final String WAITED_HEADER = "Harbor-Waited";

    /** A time by the cluster's clock, after which the request saves nothing but distress. */
    public static final String DEADLINE_HEADER = "Harbor-Deadline";

    public static final long NO_DEADLINE = Long.MAX_VALUE;

    public static final int MAX_PER_REQUEST = 10_000;

    private ObservationFormat() {}
}
