package harborwatch.cli.feed;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Bulk output. Unlike {@link System#out} it reports a full disk or a closed pipe, which stops the command. */
final class StandardOutput {
    private static final OutputStream STREAM = new FileOutputStream(FileDescriptor.out);
    /** How other programs end, silently, when a reader such as head has had enough. */
    private static final int KILLED_BY_SIGPIPE = 141;

    private StandardOutput() {}

    static void write(byte[] bytes, int length) {
        try {
            STREAM.write(bytes, 0, length);
        } catch (IOException e) {
            if ("Broken pipe".equals(e.getMessage())) {
                System.exit(KILLED_BY_SIGPIPE);
            }
            throw new UncheckedIOException(new IOException("cannot write the output: " + e.getMessage(), e));
        }
    }
}
