package harborwatch.picture.alerts;

import harborwatch.model.alert.Alert;
import java.util.List;
import java.util.Set;

/** Writes the lines of a stream of alerts. */
public interface AlertLines {
    byte[] alert(Alert alert);

    /** {@code skipped} has the alerts since the last cursor of which earlier versions may have been left out. */
    byte[] cursor(String text, List<Integer> missingShards, Set<Long> skipped);
}
