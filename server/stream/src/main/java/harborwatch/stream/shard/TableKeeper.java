package harborwatch.stream.shard;

import harborwatch.model.Tables;
import harborwatch.tracking.Step;

/**
 * Decides what a shard's tables hold. It is called for every record, once rows have arrived and have followed their tracks, and
 * before any leave. Like a tracker it is deterministic, and is thrown away with all that it computed when a step fails.
 */
public interface TableKeeper {
    TableKeeper NONE = (_, _, _) -> {};

    void step(Tables tables, Step step, long logTime);
}
