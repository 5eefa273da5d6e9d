package harborwatch.feeds.drone;

import static harborwatch.feeds.Heard.NOON;
import static harborwatch.model.Emergency.DISTRESS;
import static harborwatch.model.Emergency.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.feeds.Heard;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Name;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class CotAlertTest {
    private static final String LINK = "<link uid='P1' type='a-f-S' relation='p-p'/><contact callsign='ONE-Alert'/>";

    @ParameterizedTest
    @ValueSource(strings = {"b-a-o-tbl", "b-a-o-pan", "b-a-o-opn"})
    void anAlertStaysWithItsSenderUntilItIsCancelled(String type) {
        Heard heard = Heard.in(boat(0)
                + event("7f", type, 5, 54.2, LINK + "<emergency type='911 Alert'/>")
                + boat(120)
                + event("7f", "b-a-o-can", 125, 0, "<emergency cancel='true'/>")
                + boat(130));

        assertThat(heard.identities()).containsOnly("cot:P1");
        assertThat(heard.emergencies()).containsExactly(NONE, DISTRESS, DISTRESS, NONE, NONE);
        assertThat(Condition.cancels(heard.rows.condition[3])).isTrue();
        assertThat(heard.names).map(Name::callsign).containsOnly("ONE");
    }

    @Test
    void anAlertNeedsNeitherALinkNorAPositionNorAKnownSender() {
        assertThat(Heard.in(boat(0) + event("P1-9-1-1", "b-a-o-tbl", 5, 0, "")).emergencies())
                .containsExactly(NONE, DISTRESS);
        assertThat(Heard.in(event("7f", "b-a-o-tbl", 5, 54.2, LINK)).identities())
                .containsExactly("cot:P1");
    }

    @Test
    void aRepeatedAlertDoesNotPullItsSenderBackAndAForgottenOneEnds() {
        Heard heard = Heard.in(event("7f", "b-a-o-tbl", 0, 54.1, LINK)
                + boat(10)
                + event("7f", "b-a-o-tbl", 15, 54.1, LINK)
                + boat(3600));

        assertThat(heard.times()).containsExactly(NOON, NOON + 10_000, NOON + 3_600_000);
        assertThat(heard.emergencies()).containsExactly(DISTRESS, DISTRESS, NONE);
    }

    @Test
    void aCancellationFindsItsSenderThoughItsAlertWasNotHeard() {
        Heard heard = Heard.in(
                boat(0) + event("555-9-1-1", "b-a-o-can", 5, 54.2, "<emergency cancel='true'>ONE</emergency>"));

        assertThat(heard.identities()).containsExactly("cot:P1", "cot:P1");
    }

    @Test
    void itGoesByACallsignOnlyIfNothingSpeaksAgainstThat() {
        String cancel = "<emergency cancel='true'>ONE</emergency>";
        String here = event("555-9-1-1", "b-a-o-can", 5, 54.2, cancel);
        for (String events : List.of(
                event("555-9-1-1", "b-a-o-can", 5, 54.3, cancel),
                event("555-9-1-1", "b-a-o-can", 5, 0, cancel),
                event("P2", "a-f-S", 1, 54.2, "<contact callsign='ONE'/>") + here,
                event("777-9-1-1", "b-a-o-tbl", 1, 54.2, LINK) + boat(2) + here)) {
            Heard heard = Heard.in(boat(0) + events);

            assertThat(heard.calls).singleElement().matches(call -> "cot:555".equals(call.identity()));
        }
    }

    @Test
    void aGeofenceBreachIsNoDistress() {
        assertThat(Heard.in(event("7f", "b-a-g", 0, 54.2, LINK + "<emergency/>") + boat(1))
                        .emergencies())
                .containsExactly(NONE);
    }

    @ParameterizedTest
    @CsvSource({
        "P1, <emergency/>, cot:P1, DISTRESS",
        "ICAO-4CA001, <_aircot_ squawk=\"7600\"/>, icao:4ca001, SQUAWK_7600",
        "ICAO-4CA001, <remarks>QFA7 Squawk: 7700</remarks>, icao:4ca001, SQUAWK_7700",
        "MMSI-972000001, <x/>, mmsi:972000001, MAN_OVERBOARD",
        "MMSI-2332, <x/>, mmsi:000002332, NONE",
        "RID.1596F01.uas, <kinematicData operationalStatus=\"Emergency\"/>, uas:1596F01, DISTRESS"
    })
    void gatewaysPassOnIdentitiesAndDistress(String uid, String detail, String identity, Emergency emergency) {
        Heard heard = Heard.in(event(uid, "a-u-A", 0, 54.2, detail));

        assertThat(heard.identities()).containsExactly(identity);
        assertThat(heard.emergencies()).containsExactly(emergency);
    }

    @ParameterizedTest
    @CsvSource({
        "h-e, 12:00, 16:00, 12:01, 1",
        "m-g, 12:00, 16:00, 16:01, 1",
        "m-g, 16:00, 12:00, 12:01, 1",
        "h-e, 12:00, 16:00, 16:01, 0",
        "m-g, 12:00, 12:00, 11:59, 0"
    })
    void aWrongZoneInOneOfTheTimesHidesNothing(String how, String time, String start, String stale, int shown) {
        Heard heard = Heard.in("<event uid='a' type='a-u-A' how='%s' time='%5$s%sZ' start='%5$s%sZ' stale='%5$s%sZ'>"
                        .formatted(how, time, start, stale, "2024-03-15T")
                + "<point lat='1' lon='1'/></event>");

        assertThat(heard.times()).isEqualTo(shown == 1 ? new long[] {NOON} : new long[0]);
        assertThat(heard.assumptions).hasSize(shown);
    }

    private static String boat(int second) {
        return event("P1", "a-f-S", second, 54.2, "<contact callsign='ONE'/>");
    }

    private static String event(String uid, String type, int second, double place, String detail) {
        return "<event uid='%s' type='%s' time='%s'><point lat='%s' lon='%4$s'/><detail>%s</detail></event>"
                .formatted(uid, type, Instant.ofEpochMilli(NOON + 1000L * second), place, detail);
    }
}
