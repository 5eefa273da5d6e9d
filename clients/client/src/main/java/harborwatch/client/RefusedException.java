package harborwatch.client;

import java.io.IOException;

/** A node turned a request down, and any other would too. A proxy's refusal is never one of these. */
public final class RefusedException extends IOException {
    private static final long serialVersionUID = 1;

    private final int status;

    RefusedException(int status, String explanation) {
        super(explanation + " (status " + status + ")");
        this.status = status;
    }

    /** The HTTP status. */
    public int status() {
        return status;
    }
}
