package harborwatch.feeds.live;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.CotEnvelope;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CotRelayTest {
    private static final long NOW = 1_799_100_000_000L;
    private static final String PING = CotEnvelope.ping(NOW, false);

    private final List<String> tak = new ArrayList<>();
    private final CotRelay relay = new CotRelay(tak::add);

    @Test
    void aTrackThatEndedBetweenTwoConnectionsIsRemovedOnce() throws IOException {
        connection(track("a1") + track("b2") + track("c3") + PING + CotEnvelope.removal("c3", NOW) + PING);
        connection(track("a1") + "<event version=");
        connection(track("a1") + PING + PING);

        assertThat(tak).containsExactly(track("a1"), CotEnvelope.removal("b2", NOW), PING, PING);
    }

    @Test
    void aTrackThatIsOnlyOutOfSightStays() throws IOException {
        connection(track("a1") + track("b2") + PING);
        connection(track("a1") + CotEnvelope.ping(NOW, true) + track("b2") + PING);

        assertThat(tak).noneMatch(event -> event.contains(CotEnvelope.REMOVAL_TYPE));
    }

    @Test
    void anEmergencyThatEndedBetweenTwoConnectionsIsCancelled() throws IOException {
        String emergency = track("a1" + CotEnvelope.EMERGENCY_SUFFIX).replace("a-u-S", CotEnvelope.EMERGENCY_TYPE);
        connection(track("a1") + emergency + PING);
        connection(track("a1") + PING + PING);

        assertThat(tak).containsExactly(track("a1"), CotEnvelope.cancellation("a1", NOW), PING, PING);
    }

    private void connection(String events) throws IOException {
        tak.clear();
        relay.follow(new BufferedReader(new StringReader(events)));
    }

    private static String track(String id) {
        return CotEnvelope.open(id, "a-u-S", "2027-01-04T22:00:00.000Z", NOW) + "</event>\n";
    }
}
