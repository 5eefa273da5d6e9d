package harborwatch.api.ingest;

import harborwatch.model.ObservationFormat;
import harborwatch.services.ApiException;

/** Turns a request's bytes into valid observations and refused lines. */
sealed interface Body permits BinaryBody, JsonBody {
    Submission read();

    /** For a body that is shed. Unless it {@code needsAreas}, it may be said to lie anywhere. */
    default Skim skim(boolean needsAreas) {
        return Skim.of(read());
    }

    static void checkCount(long observations) {
        if (observations > ObservationFormat.MAX_PER_REQUEST) {
            throw new ApiException(
                    413,
                    "the body holds over " + ObservationFormat.MAX_PER_REQUEST + " observations; nothing was saved");
        }
    }
}
