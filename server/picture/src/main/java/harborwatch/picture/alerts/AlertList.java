package harborwatch.picture.alerts;

import harborwatch.model.alert.Alert;
import java.util.List;

/**
 * The answer to a read, in no order.
 *
 * @param alerts none is older than anything that a client had seen
 * @param lastKnown what this node last knew of the missing shards' alerts
 * @param cursor from which the stream goes on
 */
public record AlertList(List<Alert> alerts, List<Integer> missingShards, List<Alert> lastKnown, String cursor) {}
