package harborwatch.client;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.util.zip.GZIPInputStream;

/** Asks for compressed replies where that pays, and undoes the compression. */
final class Gzip {
    private static final int BUFFER_BYTES = 64 << 10;

    private Gzip() {}

    /** A node serves plain HTTP only on loopback, where bytes cost less than compressing them. */
    static HttpRequest.Builder askIfRemote(URI node, HttpRequest.Builder request) {
        return "https".equals(node.getScheme()) ? request.header("Accept-Encoding", "gzip") : request;
    }

    static InputStream decode(HttpHeaders headers, ImpatientStream body) throws IOException {
        return isUsed(headers) ? new Inflating(body) : body;
    }

    static byte[] decode(HttpHeaders headers, byte[] body) throws IOException {
        if (!isUsed(headers)) {
            return body;
        }
        try (var plain = new GZIPInputStream(new ByteArrayInputStream(body), BUFFER_BYTES)) {
            return plain.readAllBytes();
        }
    }

    private static boolean isUsed(HttpHeaders headers) {
        return headers.firstValue("Content-Encoding").orElse("").equalsIgnoreCase("gzip");
    }

    /** Keeps the ways of the {@link ImpatientStream} under it. */
    private static final class Inflating extends GZIPInputStream {
        Inflating(ImpatientStream body) throws IOException {
            super(body, BUFFER_BYTES);
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            int count = super.read(into, offset, length);
            if (count < 0) {
                throw new IOException("the stream ended");
            }
            return count;
        }

        /** The JDK's always promises more, so a {@code Reader} would hold lines back until its buffer was full. */
        @Override
        public int available() {
            return 0;
        }
    }
}
