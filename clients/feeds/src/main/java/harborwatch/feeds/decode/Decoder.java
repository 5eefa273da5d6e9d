package harborwatch.feeds.decode;

import java.io.IOException;
import java.io.InputStream;

/** Reads one format into a {@link Decoding}, in bounded memory. A damaged message costs only itself. */
public interface Decoder {
    /**
     * Reads a file, a connection or a datagram to its end. What spans messages, such as a radar's site, is kept for
     * the next call.
     *
     * @throws harborwatch.model.FormatException if the input as a whole cannot be read without the user's help
     */
    void read(InputStream in) throws IOException;

    /** Accounts for what was still waiting for a later message. */
    default void finish() {}
}
