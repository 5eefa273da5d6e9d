package harborwatch.model;

/** Bytes or text that do not follow their format. The message is fit to show to whoever sent them. */
public sealed class FormatException extends RuntimeException permits UnknownFormatException {
    private static final long serialVersionUID = 1;

    public FormatException(String message) {
        super(message);
    }
}
