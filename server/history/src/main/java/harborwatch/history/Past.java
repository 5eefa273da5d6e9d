package harborwatch.history;

import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import java.util.List;

/** Where a search gets its answers: at least one for each shard. The methods block, so use a virtual thread. */
interface Past {
    /** Of shards. */
    int count();

    List<Answer> ask(Question question);

    List<ObservationPage> ask(ObservationQuery query);

    /** The same, as of now. */
    Past renewed();
}
