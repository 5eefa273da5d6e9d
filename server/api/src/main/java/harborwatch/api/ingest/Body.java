package harborwatch.api.ingest;

import harborwatch.model.ObservationFormat;
import harborwatch.services.ApiException;

/** Turns a request's bytes into valid observations and refused lines. */
sealed interface Body permits BinaryBody, JsonBody {
    Submission read();

    /** For a body that there is no time to read. One that lies in more than {@code mostAreas} may be said to lie anywhere. */
    Skim skim(int mostAreas);

    static void checkCount(long observations) {
        if (observations > ObservationFormat.MAX_PER_REQUEST) {
            throw new ApiException(
                    413,
                    "the body holds over " + ObservationFormat.MAX_PER_REQUEST + " observations; nothing was saved");
        }
    }
}
