package harborwatch.client;

import java.io.IOException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** A node turned a request down, and any other would too. */
public final class RefusedException extends IOException {
    private static final long serialVersionUID = 1;

    private final int status;

    RefusedException(int status, byte[] body) {
        super(explanation(body) + " (status " + status + ")");
        this.status = status;
    }

    /** The HTTP status. */
    public int status() {
        return status;
    }

    /** True for a status that asking again, or elsewhere, will not change. */
    static boolean isFinal(int status) {
        return status >= 300 && status < 500 && status != 408 && status != 429;
    }

    static String explanation(byte[] body) {
        try {
            return JsonMapper.shared().readTree(body).path("error").asString("the request was refused");
        } catch (JacksonException e) {
            return "the reply is not from Harbor Watch";
        }
    }
}
