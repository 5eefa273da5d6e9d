package harborwatch.client;

import harborwatch.model.UpdateFrame.Updates;
import java.util.List;

/**
 * The updates up to a cursor, from which the stream can be resumed. There may be none.
 *
 * @param logTime about when the cluster committed the last of them, or 0 if unknown
 */
public record UpdateBatch(List<Updates> updates, String cursor, long logTime) {}
