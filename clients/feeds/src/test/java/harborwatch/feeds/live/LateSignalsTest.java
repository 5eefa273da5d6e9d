package harborwatch.feeds.live;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.feeds.decode.Calls;
import harborwatch.feeds.decode.Signals;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Observations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LateSignalsTest {
    private static final long START_MS = 1_800_000_000_000L;

    private final LateSignals signals = new LateSignals();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatAStalledLinkBringsDoesNotUndoALaterWord(boolean lastCancels) {
        signals.note(word(lastCancels, 29_000), START_MS + 29_000);
        Observations old = word(!lastCancels, 0);
        signals.note(old, START_MS + 48_000);

        assertThat(signals.renew(old, START_MS + 48_000).size()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theLastWordIsRenewedOnceAtATimeThroughAnOutageUntilItLapses(boolean cancels) {
        Observations sent = word(cancels, 0);
        signals.note(sent, START_MS);
        for (long afterMs = 30_000; afterMs < Calls.LIFE_MS; afterMs += 30_000) {
            Observations renewed = signals.renew(sent, START_MS + afterMs);
            assertThat(renewed.size()).isOne();
            assertThat(renewed.time[0]).isEqualTo(START_MS + afterMs);
            assertThat(renewed.signalTime(0)).isEqualTo(START_MS);
            assertThat(renewed.condition[0]).isEqualTo(sent.condition[0]);
            assertThat(signals.renew(sent, START_MS + afterMs).size()).isZero();
            sent = renewed;
        }

        assertThat(signals.renew(sent, START_MS + Calls.LIFE_MS).size()).isZero();
    }

    @Test
    void aCallFromASourceWhoseClockIsFastIsSentAsOfNow() {
        Observations ahead = word(false, 60_000);
        signals.note(ahead, START_MS);

        assertThat(signals.renew(ahead, START_MS).time).startsWith(START_MS);
    }

    @Test
    void eachOfTwoNamelessCasualtiesIsRenewed() {
        var rows = new Observations();
        for (int latE7 : new int[] {391_000_000, 396_000_000}) {
            int row = rows.add("drone", latE7, START_MS, latE7, 230_000_000);
            rows.condition[row] = Condition.with(Condition.NONE, Emergency.DISTRESS);
        }
        signals.note(rows, START_MS + 40_000);

        assertThat(signals.renew(rows, START_MS + 40_000).size()).isEqualTo(2);
    }

    static Observations word(boolean cancels, long afterMs) {
        var rows = new Observations();
        int row = rows.add("ais", 0, START_MS + afterMs, 391_000_000, 230_000_000);
        rows.setIdentity(row, "mmsi:240000101");
        rows.condition[row] = cancels ? Signals.CANCELLED : Condition.with(Condition.NONE, Emergency.DISTRESS);
        return rows;
    }
}
