package harborwatch.storage.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.stream.log.LogMachine;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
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

    @Test
    void aTaskWakesTheMachineOnlyIfItCannotWaitForTheNextPoll() throws Exception {
        thread.machine().sleepMs = 60_000;
        thread.start();
        awaitSleep();
        for (int task = 0; task < 3; task++) {
            thread.post(machine -> machine.tasks++, 60_000);
        }
        Thread.sleep(100);
        assertThat(thread.machine().tasks).isZero();

        var done = new CompletableFuture<Integer>();
        thread.post(machine -> done.complete(machine.tasks), 59_999);
        assertThat(done.get(10, TimeUnit.SECONDS)).isEqualTo(3);
        thread.stop();
    }

    private void awaitSleep() throws InterruptedException {
        for (Thread poller = null; poller == null || poller.getState() != Thread.State.TIMED_WAITING; ) {
            Thread.sleep(1);
            poller = thread.machine().thread;
        }
    }

    private static final class Poller implements LogMachine {
        final CountDownLatch polls = new CountDownLatch(20);
        volatile @Nullable Thread thread;
        long sleepMs = 1;
        int tasks;

        @Override
        public long poll() {
            polls.countDown();
            thread = Thread.currentThread();
            return sleepMs;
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
