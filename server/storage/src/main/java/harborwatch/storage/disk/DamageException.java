package harborwatch.storage.disk;

import java.io.IOException;

/** Stored bytes are not what was written, or cannot be read. Unlike other I/O errors, trying again will not help. */
public final class DamageException extends IOException {
    DamageException(String message) {
        super(message);
    }

    /** A disk that has lost a sector fails the read with EIO, which neither Java nor RocksDB gives as a code. */
    static boolean isLostSector(Exception failure) {
        return String.valueOf(failure.getMessage()).contains("Input/output error");
    }
}
