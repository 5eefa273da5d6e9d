package harborwatch.storage.link;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;

/**
 * Lies beneath TLS, which by itself makes one system call to send each record of 16 KiB and two to read it. It passes
 * on only the calls that TLS makes of a connected socket.
 */
final class BufferedSocket extends Socket {
    private static final int BUFFER_BYTES = 128 << 10;

    private final Socket socket;
    private final Input input;
    private final Output output;

    BufferedSocket(Socket socket) throws IOException {
        this.socket = socket;
        input = new Input(socket.getInputStream());
        output = new Output(socket.getOutputStream());
    }

    /** For after the handshake, so that a stranger costs no memory. From now on, what is written waits for a send. */
    void startBuffering() {
        input.buffer();
        output.buffer();
    }

    void send() throws IOException {
        output.send();
    }

    @Override
    public InputStream getInputStream() {
        return input;
    }

    @Override
    public OutputStream getOutputStream() {
        return output;
    }

    @Override
    public InetAddress getInetAddress() {
        return socket.getInetAddress();
    }

    @Override
    public int getPort() {
        return socket.getPort();
    }

    @Override
    public int getSoTimeout() throws SocketException {
        return socket.getSoTimeout();
    }

    @Override
    public int getSoLinger() throws SocketException {
        return socket.getSoLinger();
    }

    @Override
    public boolean isConnected() {
        return socket.isConnected();
    }

    @Override
    public boolean isClosed() {
        return socket.isClosed();
    }

    @Override
    public void shutdownInput() throws IOException {
        socket.shutdownInput();
    }

    @Override
    public void shutdownOutput() throws IOException {
        socket.shutdownOutput();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private static final class Input extends FilterInputStream {
        Input(InputStream in) {
            super(in);
        }

        void buffer() {
            in = new BufferedInputStream(in, BUFFER_BYTES);
        }
    }

    private static final class Output extends FilterOutputStream {
        Output(OutputStream out) {
            super(out);
        }

        void buffer() {
            out = new BufferedOutputStream(out, BUFFER_BYTES);
        }

        void send() throws IOException {
            out.flush();
        }

        @Override
        public void write(byte[] bytes, int from, int length) throws IOException {
            out.write(bytes, from, length);
        }

        /** TLS asks for this after every record. */
        @Override
        public void flush() {}
    }
}
