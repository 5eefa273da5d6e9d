package harborwatch.client;

import java.io.IOException;

/** A node has answered with status 429. */
final class BusyException extends IOException {
    private static final long serialVersionUID = 1;

    BusyException(String message) {
        super(message);
    }
}
