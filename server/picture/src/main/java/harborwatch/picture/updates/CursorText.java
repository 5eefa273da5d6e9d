package harborwatch.picture.updates;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.FormatException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.zip.CRC32;

/** How any stream's cursor is spelt: with a checksum, and safe in a URL as it is. */
public final class CursorText {
    private CursorText() {}

    public static String of(ByteWriter content) {
        content.putInt(checksum(content.view()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(content.toBytes());
    }

    /** Throws {@link FormatException} for any text but a cursor's. */
    public static ByteReader content(String text) {
        var whole = new ByteReader(decode(text));
        if (whole.remaining() <= Integer.BYTES) {
            throw notACursor();
        }
        ByteBuffer content = whole.take(whole.remaining() - Integer.BYTES);
        if (whole.getInt() != checksum(content.duplicate())) {
            throw notACursor();
        }
        return new ByteReader(content);
    }

    public static FormatException notACursor() {
        return new FormatException("after is not a cursor; pass the text of a cursor line, whole and unchanged");
    }

    private static byte[] decode(String text) {
        try {
            return Base64.getUrlDecoder().decode(text);
        } catch (IllegalArgumentException e) {
            throw notACursor();
        }
    }

    private static int checksum(ByteBuffer bytes) {
        var crc = new CRC32();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
