package harborwatch.services;

/** Ends a request with a status and {@code {"error": message}}. Throw it from a handler, or fail a future with it. */
public final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int status;

    public ApiException(int status, String message) {
        super(message, null, false, false);
        this.status = status;
    }

    public int status() {
        return status;
    }
}
