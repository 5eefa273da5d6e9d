package harborwatch.api.ingest;

import harborwatch.api.http.ApiException;
import harborwatch.model.ObservationFormat;
import org.jspecify.annotations.Nullable;

/** Turns a request's bytes into valid observations and refused lines. */
sealed interface Body permits BinaryBody, JsonBody {
    int length();

    Submission read();

    /** For a body that there is no time to read. Null if it has no distress; else other lines may be refused unread. */
    @Nullable
    Submission readDistress();

    static void checkCount(long observations) {
        if (observations > ObservationFormat.MAX_PER_REQUEST) {
            throw new ApiException(
                    413,
                    "the body holds over " + ObservationFormat.MAX_PER_REQUEST + " observations; nothing was saved");
        }
    }
}
