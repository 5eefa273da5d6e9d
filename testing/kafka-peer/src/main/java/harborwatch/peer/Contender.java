package harborwatch.peer;

import harborwatch.checker.run.Subject;
import java.io.IOException;

/** One of the systems compared, on three machines. */
public interface Contender {
    int MACHINES = 3;

    /** Starts the system's processes, waits until it takes observations, and connects a client. */
    Subject start(Processes processes) throws IOException, InterruptedException;
}
