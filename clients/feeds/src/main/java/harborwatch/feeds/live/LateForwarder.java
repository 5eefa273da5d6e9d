package harborwatch.feeds.live;

import com.google.common.collect.Iterables;
import harborwatch.client.HarborClient;
import harborwatch.client.RefusedException;
import harborwatch.feeds.decode.Aid;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.live.Forwarder.Answer;
import harborwatch.model.Observations;
import harborwatch.model.alert.Signal;
import java.io.IOException;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a feed's reports to the door for late positions, and with them where the aids to navigation are. Thread-safe. */
final class LateForwarder {
    private static final Logger log = LoggerFactory.getLogger(LateForwarder.class);
    private static final int MOST_AIDS = 20_000;

    private static final int ROWS_A_REQUEST = 500;
    private static final long RETRY_MS = 1_000;

    private static final class Batch {
        final Observations rows;
        final Map<Integer, Answer> answers = new HashMap<>();
        final CompletableFuture<IntFunction<Answer>> result = new CompletableFuture<>();

        Batch(Observations rows) {
            this.rows = rows;
        }

        void answer(int row, Answer answer) {
            answers.put(row, answer);
            if (answers.size() == rows.size()) {
                result.complete(each -> Objects.requireNonNull(answers.get(each)));
            }
        }
    }

    private record Row(Batch batch, int index) {}

    private static final class Lane {
        final Queue<Row> waiting = new ConcurrentLinkedQueue<>();
        long failedMs;
    }

    private final HarborClient client;
    private final InstantSource clock;
    private final CallForwarder calls;

    // The cluster takes a request whole or not at all, and may have no room for a call.
    private final Lane signals = new Lane();
    private final Lane positions = new Lane();
    private final Map<String, Aid> aids = new Recent<>(MOST_AIDS);

    LateForwarder(HarborClient client, InstantSource clock, CallForwarder calls) {
        this.client = client;
        this.clock = clock;
        this.calls = calls;
    }

    /** Distress goes ahead as a call, which waits for no other position and no other shard. */
    CompletableFuture<IntFunction<Answer>> send(Observations rows) {
        var batch = new Batch(rows);
        if (rows.size() == 0) {
            batch.result.complete(List.<Answer>of()::get);
        }
        for (int row = 0; row < rows.size(); row++) {
            Signal signal = CallForwarder.signalIn(rows, row);
            if (signal != null) {
                calls.submitLate(signal, rows.speedMps[row]);
            }
            (signal == null ? positions : signals).waiting.add(new Row(batch, row));
        }
        return batch.result;
    }

    synchronized void submit(Aid aid) {
        aids.merge(aid.name().identity(), aid, (last, next) -> last.timeMs() > next.timeMs() ? last : next);
    }

    /** Sends a request of each lane, with all that has gathered and fits. For one thread. */
    void flush() throws RefusedException {
        flush(signals);
        flush(positions);
    }

    private void flush(Lane lane) throws RefusedException {
        if (lane.waiting.isEmpty() || Math.abs(clock.millis() - lane.failedMs) < RETRY_MS) {
            return;
        }
        var request = new Observations();
        Iterables.limit(lane.waiting, ROWS_A_REQUEST).forEach(row -> request.add(row.batch.rows, row.index));
        try {
            IntFunction<Answer> answers = Answer.byRow(client.sendLate(request));
            for (int line = 0; line < request.size(); line++) {
                Row row = lane.waiting.remove();
                row.batch.answer(row.index, answers.apply(line));
            }
        } catch (RefusedException e) {
            throw e;
        } catch (IOException e) {
            lane.failedMs = clock.millis();
            log.warn("late-positions wait detail=\"{}\"", e.getMessage());
        }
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
