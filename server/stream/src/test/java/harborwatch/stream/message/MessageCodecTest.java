package harborwatch.stream.message;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.stream.message.Message.Submit;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
    private final ByteBuffer bytes = MessageCodec.encode(
            new Submit(3, 1, 9, 5, -42, true, 123, 900, 7, 8, new Observations(), new long[0], new ObservationIds()));

    @Test
    void aSubmitHasADeadline() {
        assertThat(((Submit) MessageCodec.decode(bytes)).deadline()).isEqualTo(123);
    }

    @Test
    void aSubmitTellsTheWaitAtItsSenderUnlessItIsOfTheLastRelease() {
        assertThat(((Submit) MessageCodec.decode(bytes.duplicate())).atSenderMs())
                .isEqualTo(900);
        assertThat(((Submit) MessageCodec.decode(bytes.limit(bytes.limit() - 2))).atSenderMs())
                .isZero();
    }

    @Test
    void aSubmitNamesItsSender() {
        assertThat(((Submit) MessageCodec.decode(bytes)).sender()).isEqualTo(-42);
    }
}
