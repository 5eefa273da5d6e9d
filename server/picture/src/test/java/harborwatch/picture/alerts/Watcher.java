package harborwatch.picture.alerts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.alert.Alert;
import harborwatch.picture.port.PictureException;
import harborwatch.picture.port.Subscriber;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A client that reads the list and then follows the stream. It fails at once if a version goes back, or comes twice, or if a skip is not marked. */
final class Watcher {
    final Map<Long, Long> versions = new HashMap<>();
    final List<Alert> streamed = new ArrayList<>();
    List<Integer> missingShards = List.of();
    String cursor;

    @Nullable
    PictureException end;

    private int connections;

    Watcher(AlertList list) {
        list.alerts().forEach(alert -> versions.put(alert.id(), alert.version()));
        cursor = list.cursor();
    }

    void disconnect() {
        connections++;
    }

    void connect(AlertCluster.Node node) {
        end = null;
        var connection = new Connection(++connections);
        node.alerts.subscribe(AlertCursor.parse(cursor), connection, connection);
    }

    private final class Connection implements AlertLines, Subscriber {
        private final int number;
        private final List<Long> gaps = new ArrayList<>();

        Connection(int number) {
            this.number = number;
        }

        @Override
        public byte[] alert(Alert alert) {
            Long before = versions.put(alert.id(), alert.version());
            assertThat(alert.version()).as("alert %d", alert.id()).isGreaterThan(before == null ? 0 : before);
            if (alert.version() > (before == null ? 1 : before + 1)) {
                gaps.add(alert.id());
            }
            streamed.add(alert);
            return new byte[0];
        }

        @Override
        public byte[] cursor(String text, List<Integer> missing, Set<Long> skipped) {
            assertThat(gaps).as("skipped").allMatch(skipped::contains);
            gaps.clear();
            missingShards = missing;
            return text.getBytes(UTF_8);
        }

        @Override
        public void send(List<byte[]> pieces) {
            cursor = new String(pieces.getLast(), UTF_8);
        }

        @Override
        public long unsentBytes() {
            return 0;
        }

        @Override
        public boolean isClosed() {
            return number != connections;
        }

        @Override
        public void end(PictureException reason) {
            end = reason;
        }
    }
}
