package harborwatch.model;

/** What senders and nodes agree on about a request that carries observations. */
public final class ObservationFormat {
    /** The content type of {@link ObservationCodec}'s bytes. A body of any other type is JSON Lines. */
    public static final String BINARY_TYPE = "application/vnd.harborwatch.observations";

    /** Marks a request whose reports an earlier one may have saved. In overload they go ahead of their sender's others. */
    public static final String RESENT_HEADER = "Harbor-Resent";

    public static final int MAX_PER_REQUEST = 10_000;

    private ObservationFormat() {}
}
