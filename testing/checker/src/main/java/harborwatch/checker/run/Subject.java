package harborwatch.checker.run;

import java.io.IOException;

/** A system on trial, as its clients meet it. */
public interface Subject extends Inlet, AutoCloseable {
    /** Connects the clients that read, which tell the clerk what they get. Returns when they would miss nothing. */
    void watch(Clerk clerk) throws IOException;

    /** Called when all has been sent and seen, while the readers still run. */
    default void leave() {}

    @Override
    void close();
}
