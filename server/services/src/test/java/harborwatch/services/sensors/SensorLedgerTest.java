package harborwatch.services.sensors;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import java.time.Instant;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;

class SensorLedgerTest {
    private final SensorLedger ledger = new SensorLedger(100, InstantSource.fixed(Instant.ofEpochSecond(1_000)));

    @Test
    void aFloodOfNamesStaysWithinTheLimitAndHidesNoSensorThatWorks() {
        hear("radar-before");
        hear("radar-before");
        assertThat(ledger.lacksSome()).isFalse();
        for (int i = 0; i < 1_000; i++) {
            hear("saved-" + i);
            hear("late-" + i);
            ledger.onRefused("late-" + i, 1, Verdict.LATE, "too old");
            ledger.onRefused("invalid-" + i, 1, Verdict.INVALID, "no time");
        }
        hear("radar-after");
        assertThat(ledger.lacksSome()).isTrue();

        var out = new ByteWriter();
        ledger.write(out);
        assertThat(new ByteReader(out.toBytes()).getCount()).isLessThanOrEqualTo(100);
        assertThat(new String(out.toBytes(), ISO_8859_1)).contains("radar-before", "radar-after");
    }

    private void hear(String sensor) {
        var batch = new Observations();
        batch.add(sensor, 1, 1_000_000, 0, 0);
        ledger.hear(batch, 0, 1);
    }
}
