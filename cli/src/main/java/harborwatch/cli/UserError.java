package harborwatch.cli;

/** A command cannot go on, for a reason that its user can act on. Shown as one line, with no stack trace. */
public final class UserError extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UserError(String message) {
        super(message);
    }

    public UserError(String message, Throwable cause) {
        super(message, cause);
    }
}
