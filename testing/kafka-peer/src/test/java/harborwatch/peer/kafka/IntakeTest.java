package harborwatch.peer.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.CellMap;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import java.time.Instant;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.IntegerSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class IntakeTest {
    private static final long START_MS = 1_799_100_900_000L;

    private final MockProducer<Integer, byte[]> producer =
            new MockProducer<>(true, null, new IntegerSerializer(), new ByteArraySerializer());
    private volatile long nowMs = START_MS;

    @AutoClose
    private final Intake intake = new Intake(producer, 1, new CellMap(9, 1), () -> Instant.ofEpochMilli(nowMs));

    @Test
    void aLateReportIsSavedOnlyIfItRepeatsASavedOne() {
        assertThat(send(1)).isEqualTo(Verdict.SAVED);

        nowMs = START_MS + 45_000;

        assertThat(send(1)).isEqualTo(Verdict.SAVED);
        assertThat(send(2)).isEqualTo(Verdict.LATE);
        assertThat(producer.history()).hasSize(1);
    }

    private @Nullable Verdict send(long seq) {
        var rows = new Observations();
        rows.add("receiver", seq, START_MS, 391_000_000, 232_000_000);
        return intake.send(rows).join().apply(0);
    }
}
