package harborwatch.client;

import java.util.function.Supplier;
import java.util.regex.Pattern;

/** The last token that a user's supplier gave. A file that is being rewritten is empty for a moment. Thread-safe. */
final class Token implements Supplier<String> {
    private static final Pattern FORM = Pattern.compile("\\p{Graph}+");

    private final Supplier<String> source;
    private volatile String last;

    Token(Supplier<String> source) {
        this.source = source;
        last = checked(source.get());
    }

    @Override
    public String get() {
        try {
            last = checked(source.get());
            return last;
        } catch (RuntimeException _) {
            return last;
        }
    }

    /** The JDK's own complaint about a bad header would quote the token. */
    private static String checked(String token) {
        if (!FORM.matcher(token.strip()).matches()) {
            throw new IllegalArgumentException("a token is one word of letters, digits and punctuation");
        }
        return token.strip();
    }
}
