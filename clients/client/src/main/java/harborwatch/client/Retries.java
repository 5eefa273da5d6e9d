package harborwatch.client;

import java.io.IOException;

/** Lets a long job outlast a failover, or a proxy's passing fault. */
public final class Retries {
    private static final int ATTEMPTS = 8;
    private static final long PAUSE_MS = 500;

    /** A request that is safe to repeat. */
    public interface Request<T> {
        T send() throws IOException;
    }

    private Retries() {}

    /** Tries for some 15 s, unless the request is refused. */
    public static <T> T patiently(Request<T> request) throws IOException, InterruptedException {
        for (int attempt = 1; ; attempt++) {
            try {
                return request.send();
            } catch (IOException e) {
                if (e instanceof RefusedException || attempt == ATTEMPTS) {
                    throw e;
                }
                Thread.sleep(attempt * PAUSE_MS);
            }
        }
    }
}
