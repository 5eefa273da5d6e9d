package harborwatch.control;

/** The controller turned a request down and changed nothing. The message is fit to show to whoever asked. */
public final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Refusal(String message) {
        super(message);
    }
}
