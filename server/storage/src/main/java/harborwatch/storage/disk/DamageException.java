package harborwatch.storage.disk;

import java.io.IOException;

/** Stored bytes are not what was written. Unlike other I/O errors, trying again will not help. */
public final class DamageException extends IOException {
    DamageException(String message) {
        super(message);
    }
}
