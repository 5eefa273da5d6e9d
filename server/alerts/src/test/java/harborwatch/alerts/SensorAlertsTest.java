package harborwatch.alerts;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand.Act;
import harborwatch.model.alert.AlertCommand.Action;
import harborwatch.model.alert.AlertCommand.DeadSensors;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SensorAlertsTest {
    private final Coast coast = new Coast();
    private final SortedMap<String, Long> dead = new TreeMap<>();

    @Test
    void sensorsBeyondTheLimitEndNoAlertAndEachIsToldOfByOneThatCountsThem() {
        die(Stream.of("radar-1"));
        long radar = coast.only().id();
        die(IntStream.range(0, 510).mapToObj(n -> "drone-" + n));
        assertThat(coast.active().size()).isEqualTo(501);
        Alert rest = coast.active().getLast();
        assertThat(rest.count()).isEqualTo(11);

        coast.tell(0, new Act(Action.ACKNOWLEDGE, rest.id(), rest.version(), "north", null));
        die(Stream.of("radar-2"));
        assertThat(coast.active().getFirst().id()).isEqualTo(radar);
        assertThat(coast.active().getLast().text()).contains("radar-2");
        assertThat(coast.active().getLast().acknowledged()).isNull();

        dead.headMap("radar").clear();
        die(Stream.of());
        assertThat(coast.active()).extracting(Alert::sensor).containsExactly("radar-1", "radar-2");
    }

    private void die(Stream<String> sensors) {
        sensors.forEach(sensor -> dead.put(sensor, coast.nowMs));
        coast.pass(5_000);
        coast.tell(0, new DeadSensors(new TreeMap<>(dead)));
    }
}
