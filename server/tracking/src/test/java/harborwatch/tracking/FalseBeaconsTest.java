package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.alert.Alert;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A full tracker, and a receiver that invents 300 beacons a second. */
class FalseBeaconsTest {
    private static final int A_SECOND = 300;
    private static final String FAULTY = "faulty";
    private static final String REAL = "mmsi:240000001";

    private final Desk desk = new Desk();
    private int invented;

    FalseBeaconsTest() {
        desk.isFull = true;
        desk.step();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theyStartABoundedNumberOfTracksHoweverOftenTheTrackerIsReplaced(int callsOfEach) {
        desk.play(0, 16, second -> {
            if (second % 5 == 4) {
                desk.failOver(0);
                desk.step();
            }
            invent(callsOfEach);
        });

        assertThat(desk.picture.rows().size()).isBetween(1_000, 2_000);
        desk.assertAllApplied();
    }

    @Test
    void aCasualtyThatAnotherSensorHearsHasATrackAndAnAlertAtOnce() {
        desk.play(0, 6, _ -> invent(1));
        call("sound");
        desk.play(6, 7, _ -> invent(1));

        assertThat(isShown()).isTrue();
        assertThat(desk.alerts()).extracting(Alert::identity).contains(REAL);
    }

    @Test
    void oneThatOnlyTheFaultyReceiverHearsIsCountedAndThenShownFromItsSecondCall() {
        desk.play(0, 6, _ -> invent(1));
        call(FAULTY);
        desk.play(6, 10, _ -> invent(1));
        assertThat(desk.alerts().stream()
                        .mapToLong(alert -> Math.max(1, alert.count()))
                        .sum())
                .isEqualTo(invented + 1);

        call(FAULTY);
        desk.play(10, 11, _ -> invent(1));

        assertThat(isShown()).isTrue();
    }

    @Test
    void aShipThatHasATrackIsAlwaysMarked() {
        desk.fix(FAULTY, REAL, -5_000, 0, 0, 0);
        desk.play(0, 6, _ -> invent(1));
        call(FAULTY);
        desk.step();

        assertThat(isShown()).isTrue();
    }

    private void invent(int callsOfEach) {
        for (int call = 0; call < A_SECOND; call++) {
            int beacon = invented++ % A_SECOND + A_SECOND * ((invented - 1) / (A_SECOND * callsOfEach));
            desk.fix(FAULTY, "mmsi:" + (970_000_000 + beacon), 500 * (beacon % 100), 500 * (beacon / 100), 0, 0);
        }
    }

    private void call(String sensor) {
        desk.fix(sensor, REAL, -5_000, 0, 0, 0);
        desk.signal(Emergency.DISTRESS);
    }

    private boolean isShown() {
        return desk.alarms().stream().anyMatch(row -> desk.picture.rows().identity(row) == Identity.mmsi(240_000_001));
    }
}
