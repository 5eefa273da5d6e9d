package harborwatch.storage.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import harborwatch.model.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StateBufferTest {
    private final StateBuffer buffer = new StateBuffer();
    private final List<ByteWriter> lent = new ArrayList<>();

    @Test
    void itIsUsedAgainAlsoAfterAFailure() throws IOException {
        write(1 << 20);
        assertThatIOException()
                .isThrownBy(() -> buffer.lendTo(out -> {
                    out.putLong(1);
                    throw new IOException("the disk is full");
                }));
        write(100);
        assertThat(lent.getLast()).isSameAs(lent.getFirst());
    }

    @Test
    void aUserThatStallsKeepsItsBytesAndStopsNoOther() throws IOException {
        buffer.lendTo(stalled -> {
            stalled.putByte(7);
            CompletableFuture.runAsync(() -> assertThatNoException().isThrownBy(() -> write(100)))
                    .join();
            assertThat(stalled.toBytes()).containsExactly(7);
        });
        assertThat(lent).hasSize(1);
    }

    private void write(int bytes) throws IOException {
        buffer.lendTo(out -> {
            assertThat(out.size()).isZero();
            lent.add(out.putBytes(new byte[bytes], bytes));
        });
    }
}
