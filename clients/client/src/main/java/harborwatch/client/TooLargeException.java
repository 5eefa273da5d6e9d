package harborwatch.client;

import java.io.IOException;

/** A proxy turned a request down for its size. A smaller one may pass. */
public final class TooLargeException extends IOException {
    private static final long serialVersionUID = 1;

    TooLargeException(String message) {
        super(message);
    }
}
