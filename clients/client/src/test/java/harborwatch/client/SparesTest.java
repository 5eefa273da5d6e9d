package harborwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.CellMap;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SparesTest {
    private static final URI GIVEN = URI.create("http://127.0.0.1:1");
    private static final URI ADDED = URI.create("http://127.0.0.1:2");

    @AutoClose
    private final HttpClient http = HttpClient.newHttpClient();

    private final Nodes nodes = new Nodes(http, List.of(GIVEN), "t");

    @Test
    void aNodeThatIsBeingCutOffDoesNotMakeItsReadersForgetTheOthers() {
        hear(Map.of(1, GIVEN, 2, ADDED), GIVEN, ADDED);
        hear(Map.of(1, GIVEN, 2, ADDED), GIVEN);

        nodes.spares.turnTo();

        assertThat(nodes.otherThan(GIVEN)).isEqualTo(ADDED);
    }

    @Test
    void oneThatHasBeenRemovedIsNotTurnedTo() {
        hear(Map.of(1, GIVEN, 2, ADDED), GIVEN, ADDED);
        hear(Map.of(1, GIVEN), GIVEN);

        nodes.spares.turnTo();

        assertThat(nodes.hasSeveral()).isFalse();
    }

    private void hear(Map<Integer, URI> members, URI... up) {
        nodes.spares.learn(
                GIVEN, new Routes(new CellMap(9, 1), List.of(1), members, List.of(up), OptionalLong.empty()));
    }
}
