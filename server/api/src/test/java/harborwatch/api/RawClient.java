package harborwatch.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;

/** A connection that sends what the test says, and reads only when it is told to. */
public final class RawClient implements AutoCloseable {
    private final Socket socket = new Socket();

    public RawClient(int port) throws IOException {
        socket.setReceiveBufferSize(4096);
        socket.setSoTimeout(30_000);
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    }

    public RawClient send(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
        return this;
    }

    public RawClient get(String path, String token) throws IOException {
        return send(head("GET", path, token) + "\r\n");
    }

    /** Without the blank line that ends it. */
    public static String head(String method, String path, String token) {
        return "%s %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n".formatted(method, path, token);
    }

    /** Waits for the reply to begin. */
    public int status() throws IOException {
        return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), ISO_8859_1).substring(9));
    }

    /** Waits for the node to close the connection. */
    public String rest() throws IOException {
        return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }

    /** Reads until the connection is broken or closed, and tells how many bytes came. */
    public long bytesUntilCut() throws IOException {
        long[] count = {0};
        try {
            socket.getInputStream().transferTo(new OutputStream() {
                @Override
                public void write(int one) {
                    count[0]++;
                }

                @Override
                public void write(byte[] bytes, int from, int length) {
                    count[0] += length;
                }
            });
        } catch (SocketException reset) {
            return count[0];
        }
        return count[0];
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
