package harborwatch.api.ingest;

import harborwatch.api.http.ApiException;
import harborwatch.model.ObservationFormat;
import io.vertx.core.buffer.Buffer;

/** Turns a request's bytes, as they come, into valid observations and refused lines. */
sealed interface Body permits BinaryBody, JsonBody {
    /** The memory of a row in a batch that grows by doubling, with its copy on the way to a worker. */
    int BYTES_PER_LINE = 256;

    void add(Buffer piece);

    Submission finish();

    static void checkCount(long observations) {
        if (observations > ObservationFormat.MAX_PER_REQUEST) {
            throw new ApiException(
                    413,
                    "the body holds over " + ObservationFormat.MAX_PER_REQUEST + " observations; nothing was saved");
        }
    }
}
