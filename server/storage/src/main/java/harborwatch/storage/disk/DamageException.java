package harborwatch.storage.disk;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;

/** Stored bytes are not what was written, or cannot be read. Unlike other I/O errors, trying again will not help. */
public final class DamageException extends IOException {
    DamageException(String message) {
        super(message);
    }

    /** What it means that a read of an open file has failed. */
    static IOException ofRead(String what, IOException failure) {
        return failure instanceof ClosedChannelException
                ? failure
                : new DamageException(what + " cannot be read: " + failure.getMessage());
    }

    /** A disk that has lost a sector fails the read with EIO, which RocksDB does not give as a code. */
    static boolean isLostSector(Exception failure) {
        return String.valueOf(failure.getMessage()).contains("Input/output error");
    }
}
