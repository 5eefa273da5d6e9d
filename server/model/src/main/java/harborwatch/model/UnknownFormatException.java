package harborwatch.model;

/** Sound bytes in a format that only a later release reads. A node that meets them in its own data stops, and changes nothing. */
public final class UnknownFormatException extends FormatException {
    private static final long serialVersionUID = 1;

    public UnknownFormatException(String message) {
        super(message);
    }
}
