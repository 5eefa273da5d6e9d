package harborwatch.checker.run;

import harborwatch.checker.promise.ReadBack;
import harborwatch.model.TrackedObservations;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** A system on trial, as its clients meet it. */
public interface Subject extends Inlet, AutoCloseable {
    /** Connects the clients that read, which tell the recorder what they get. Returns when they would miss nothing. */
    void watch(Recorder recorder) throws IOException;

    /** Reads stored observations back. Returns the time from which they are kept, or nothing if the subject keeps none. */
    default OptionalLong readBack(List<ReadBack.Span> spans, Consumer<TrackedObservations> pages)
            throws IOException, InterruptedException {
        return OptionalLong.empty();
    }

    /** Called when all has been sent and seen, while the readers still run. */
    default void leave() {}

    @Override
    void close();
}
