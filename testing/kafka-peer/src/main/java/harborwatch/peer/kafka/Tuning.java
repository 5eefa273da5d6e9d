package harborwatch.peer.kafka;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Properties;

/**
 * The peer's settings, from the files beside this class.
 *
 * @param changes keyed by file and setting, such as broker.num.io.threads
 */
public record Tuning(Map<String, String> changes) {
    Properties of(String file) throws IOException {
        var settings = new Properties();
        try (InputStream in = Tuning.class.getResourceAsStream(file + ".properties")) {
            settings.load(in);
        }
        changes.forEach((key, value) -> {
            if (key.startsWith(file + ".")) {
                settings.setProperty(key.substring(file.length() + 1), value);
            }
        });
        return settings;
    }
}
