package harborwatch.storage.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.stream.log.LogMachine;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

class MachineThreadTest {
    private final CompletableFuture<Throwable> fatal = new CompletableFuture<>();
    private final MachineThread<Poller> thread = new MachineThread<>("machine", new Poller(), fatal::complete);

    @Test
    void aFullBacklogRefusesTasksAndLosesNoneThatItTook() throws Exception {
        int taken = 0;
        while (thread.post(machine -> machine.tasks++)) {
            taken++;
        }
        assertThat(thread.ask(machine -> machine.tasks)).isCompletedExceptionally();

        thread.start();
        thread.stop();
        assertThat(thread.machine().tasks).isEqualTo(taken).isPositive();
        assertThatThrownBy(thread.ask(machine -> machine.tasks)::join)
                .hasCauseInstanceOf(RejectedExecutionException.class);
    }

    @Test
    void anIdleMachineIsPolledAndOutlivesAQuestionThatThrows() throws Exception {
        thread.start();
        assertThatThrownBy(thread.ask(_ -> Integer.parseInt("none"))::join)
                .hasCauseInstanceOf(NumberFormatException.class);
        thread.machine().polls.await();
        thread.stop();
        assertThat(fatal).isNotDone();
    }

    private static final class Poller implements LogMachine {
        final CountDownLatch polls = new CountDownLatch(20);
        int tasks;

        @Override
        public long poll() {
            polls.countDown();
            return 1;
        }

        @Override
        public void onCommitted(long index, long term, ByteBuffer entry) {}

        @Override
        public void onLeader(long term) {}

        @Override
        public void onFollower() {}

        @Override
        public byte[] checkpoint() {
            return new byte[0];
        }

        @Override
        public void restore(byte[] checkpoint) {}
    }
}
