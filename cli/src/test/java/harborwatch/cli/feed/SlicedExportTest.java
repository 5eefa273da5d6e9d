package harborwatch.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.history.gaps.Period;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.Test;

class SlicedExportTest {
    private static final Period SPAN = new Period(7, 90_000_000);

    @Test
    void everyMomentIsWrittenOnceAndInOrderHoweverTheDensityChanges() throws Exception {
        var next = new AtomicLong(SPAN.from());
        SlicedExport.copy(SPAN, SlicedExportTest::read, (bytes, length) -> {
            if (length == 2 * Long.BYTES) {
                assertThat(ByteBuffer.wrap(bytes).getLong())
                        .isEqualTo(next.getAndSet(ByteBuffer.wrap(bytes).getLong(Long.BYTES) + 1));
            }
        });
        assertThat(next).hasValue(SPAN.to() + 1);
    }

    @Test
    void aSliceThatFailsFailsTheExport() {
        SlicedExport.Source failing = (slice, _) -> {
            if (slice.contains(50_000)) {
                throw new IOException("no node answered");
            }
        };
        assertThatThrownBy(() -> SlicedExport.copy(SPAN, failing, (_, _) -> {})).hasMessage("no node answered");
    }

    /** One moment has more than a slice's buffer holds. */
    private static void read(Period slice, ObjIntConsumer<byte[]> lines) {
        lines.accept(new byte[0], 0);
        byte[] filler = new byte[1 << 20];
        for (int piece = 0; slice.contains(1_000_000) && piece < 500; piece++) {
            lines.accept(filler, filler.length);
        }
        lines.accept(
                ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(slice.from())
                        .putLong(slice.to())
                        .array(),
                2 * Long.BYTES);
    }
}
