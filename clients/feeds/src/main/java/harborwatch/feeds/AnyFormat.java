package harborwatch.feeds;

import harborwatch.feeds.decode.Decoder;
import harborwatch.feeds.decode.Decoding;
import harborwatch.model.FormatException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decodes a file or a connection in the format that the user names, or else the one that its first bytes show. */
public final class AnyFormat {
    private static final int HEAD_BYTES = 64 << 10;
    /** A connection that is joined in mid-message is searched once it has sent this much, and at each doubling. */
    private static final int SEARCH_FROM_BYTES = 2 << 10;

    private AnyFormat() {}

    /**
     * Reads the stream to its end.
     *
     * @param onFormat is told the format before anything is decoded, unless the stream is empty
     */
    public static void decode(InputStream in, @Nullable Format named, Decoding out, Consumer<Format> onFormat)
            throws IOException {
        byte[] head = new byte[HEAD_BYTES];
        int length = 0;
        int searched = 0;
        Format format = named;
        while (format == null) {
            int read = length < HEAD_BYTES ? in.read(head, length, HEAD_BYTES - length) : -1;
            length += Math.max(0, read);
            format = Format.detect(head, length);
            // Its checksums leave no doubt, and a drone on a thin link needs many seconds for more.
            if (format == null && length < SEARCH_FROM_BYTES && Format.search(head, length) == Format.MAVLINK) {
                format = Format.MAVLINK;
            }
            if (format == null && (read < 0 || length >= Math.max(SEARCH_FROM_BYTES, 2 * searched))) {
                format = Format.search(head, length);
                searched = length;
            }
            if (format == null && read < 0) {
                rejectUnlessBlank(head, length);
                return;
            }
        }
        onFormat.accept(format);
        Decoder decoder = format.decoder(out);
        try {
            decoder.read(new SequenceInputStream(new ByteArrayInputStream(head, 0, length), in));
            decoder.finish();
        } finally {
            out.flush();
        }
    }

    private static void rejectUnlessBlank(byte[] head, int length) {
        boolean blank = length < HEAD_BYTES;
        for (int at = 0; at < length; at++) {
            blank &= Character.isWhitespace(head[at]);
        }
        if (!blank) {
            throw new FormatException(
                    "cannot tell the format. Text must be UTF-8, JSON must have one object a line, and a"
                            + " table needs a header row with latitude and longitude columns. Otherwise give --format with one of "
                            + Arrays.stream(Format.values())
                                    .map(Format::toString)
                                    .collect(Collectors.joining(", ")));
        }
    }
}
