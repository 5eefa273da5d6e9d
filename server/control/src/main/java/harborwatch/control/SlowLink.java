package harborwatch.control;

import java.nio.ByteBuffer;

/** A timeout must not end what is still crossing a slow link, since it would only be sent again. A dead link closes by itself. */
final class SlowLink {
    private static final int BYTES_PER_MS = 50;

    private SlowLink() {}

    static long msFor(ByteBuffer message) {
        return message.remaining() / BYTES_PER_MS;
    }
}
