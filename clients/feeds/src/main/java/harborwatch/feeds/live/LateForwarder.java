package harborwatch.feeds.live;

import com.google.common.collect.Iterables;
import harborwatch.client.HarborClient;
import harborwatch.client.RefusedException;
import harborwatch.feeds.decode.Aid;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.live.Forwarder.Answer;
import harborwatch.model.Observations;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a feed's reports to the door for late positions, and with them where the aids to navigation are. Thread-safe. */
final class LateForwarder {
    private static final Logger log = LoggerFactory.getLogger(LateForwarder.class);
    private static final int MOST_AIDS = 20_000;

    private static final int ROWS_A_REQUEST = 500;
    private static final long RETRY_MS = 1_000;

    /** Its rows may be in different lanes, whose threads answer them at once. */
    static final class Batch {
        final Observations rows;
        final CompletableFuture<IntFunction<Answer>> result = new CompletableFuture<>();
        private final Answer[] answers;
        private final AtomicInteger unanswered;

        Batch(Observations rows) {
            this.rows = rows;
            answers = new Answer[rows.size()];
            unanswered = new AtomicInteger(rows.size());
        }

        void answer(int row, Answer answer) {
            answers[row] = answer;
            if (unanswered.decrementAndGet() == 0) {
                result.complete(each -> answers[each]);
            }
        }
    }

    private record Row(Batch batch, int index) {}

    /** Rows that wait for no other lane's. */
    final class Lane {
        private final Queue<Row> waiting = new ConcurrentLinkedQueue<>();

        /** Sends one request, with all that has gathered and fits. For one thread. */
        void flush() throws RefusedException, InterruptedException {
            if (waiting.isEmpty()) {
                return;
            }
            var request = new Observations();
            Iterables.limit(waiting, ROWS_A_REQUEST).forEach(row -> request.add(row.batch.rows, row.index));
            try {
                IntFunction<Answer> answers =
                        Answer.byRow(isResending ? client.resendAsLate(request) : client.offerLate(request));
                int left = 0;
                for (int line = 0; line < request.size(); line++) {
                    Row row = waiting.remove();
                    if (answers.apply(line).verdict() == null) {
                        retries.waiting.add(row);
                        left++;
                    } else {
                        row.batch.answer(row.index, answers.apply(line));
                    }
                }
                if (left == request.size()) {
                    pause("their shards cannot take them now");
                }
            } catch (RefusedException e) {
                throw e;
            } catch (IOException e) {
                pause(String.valueOf(e.getMessage()));
            }
        }

        private static void pause(String why) throws InterruptedException {
            log.warn("late-positions wait detail=\"{}\"", why);
            Thread.sleep(RETRY_MS);
        }
    }

    private final HarborClient client;
    private final InstantSource clock;
    private final CallForwarder calls;

    // The cluster refuses a whole request if it has no room for a call in it.
    private final Lane signals = new Lane();
    private final Lane positions = new Lane();
    private final Lane retries = new Lane();
    private final Map<String, Aid> aids = new Recent<>(MOST_AIDS);
    private volatile boolean isResending;

    LateForwarder(HarborClient client, InstantSource clock, CallForwarder calls) {
        this.client = client;
        this.clock = clock;
        this.calls = calls;
    }

    /** Distress goes ahead as a call, which waits for no other position and no other shard. */
    CompletableFuture<IntFunction<Answer>> send(Observations rows) {
        calls.submitLate(rows);
        return store(rows);
    }

    /** For reports that missed their time as observations. A feed has either these, or only late ones. */
    CompletableFuture<IntFunction<Answer>> resend(Observations rows) {
        isResending = true;
        return store(rows);
    }

    private CompletableFuture<IntFunction<Answer>> store(Observations rows) {
        var batch = new Batch(rows);
        if (rows.size() == 0) {
            batch.result.complete(List.<Answer>of()::get);
        }
        for (int row = 0; row < rows.size(); row++) {
            (CallForwarder.signalIn(rows, row) == null ? positions : signals).waiting.add(new Row(batch, row));
        }
        return batch.result;
    }

    synchronized void submit(Aid aid) {
        aids.merge(aid.name().identity(), aid, (last, next) -> last.timeMs() > next.timeMs() ? last : next);
    }

    List<Lane> lanes() {
        return List.of(signals, positions, retries);
    }

    /** They are neither spooled nor sent again, since each repeats itself every three minutes. */
    void flushAids() {
        try {
            client.sendLate(takeAids());
        } catch (IOException e) {
            log.debug("aids dropped detail=\"{}\"", e.getMessage());
        }
    }

    private synchronized Observations takeAids() {
        var rows = new Observations();
        aids.forEach((identity, aid) -> rows.setIdentity(
                rows.add(aid.sensor(), 0, Math.min(aid.timeMs(), clock.millis()), aid.latE7(), aid.lonE7()), identity));
        aids.clear();
        return rows;
    }
}
