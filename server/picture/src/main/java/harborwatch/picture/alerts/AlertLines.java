package harborwatch.picture.alerts;

import harborwatch.model.alert.Alert;
import java.util.List;

/** Writes the lines of a stream of alerts. */
public interface AlertLines {
    byte[] alert(Alert alert);

    byte[] cursor(String text, List<Integer> missingShards);
}
