package harborwatch.stream.gateway;

/** A shard gave no usable answer in time. Whatever was sent to it may or may not be saved. */
public final class UnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnavailableException(String message) {
        super(message, null, false, false);
    }
}
