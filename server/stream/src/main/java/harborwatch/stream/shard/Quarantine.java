package harborwatch.stream.shard;

import harborwatch.model.Observations;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.Transfer;
import harborwatch.stream.message.Message.Delivery;
import harborwatch.stream.shard.Backlog.Waiting;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds what made a step fail, and takes it out. Senders resend, so without this the same input would stop every
 * worker in turn. The search is a bisection, each trial on a new tracker restored from committed state.
 */
final class Quarantine {
    private static final Logger log = LoggerFactory.getLogger(Quarantine.class);
    private static final long MEMORY_MS = 60_000;

    enum Trial {
        PASSED,
        THREW,
        TOO_LARGE
    }

    /** A search costs about a second, so a sensor's second offence bars it until this is forgotten. */
    private record Offence(long atMs, boolean barred) {}

    private final int shard;
    private final Map<String, Offence> offences = new HashMap<>();

    Quarantine(int shard) {
        this.shard = shard;
    }

    /** Marks the rows of barred sensors. */
    void screen(List<Waiting> batches, long nowMs) {
        offences.values().removeIf(offence -> nowMs - offence.atMs() > MEMORY_MS);
        if (offences.isEmpty()) {
            return;
        }
        for (Waiting batch : batches) {
            for (int row = 0; row < batch.rows(); row++) {
                Offence offence = offences.get(batch.submit().observations().sensor[row]);
                if (offence != null && offence.barred()) {
                    batch.poisonous().set(row);
                }
            }
        }
    }

    /** What can go on of an input that failed. Null if a step fails with no input at all. */
    @Nullable
    StepInput isolate(StepInput input, Function<StepInput, Trial> trial, long nowMs) {
        Trial failure = trial.apply(input);
        if (failure == Trial.PASSED) {
            return input;
        }
        int passing = -1;
        for (int failing = input.items(); failing - passing > 1; ) {
            int middle = passing < 0 ? 0 : (passing + failing) / 2;
            Trial result = trial.apply(input.first(middle));
            if (result == Trial.PASSED) {
                passing = middle;
            } else {
                failing = middle;
                failure = result;
            }
        }
        if (passing < 0) {
            return null;
        }
        if (failure == Trial.TOO_LARGE) {
            return input.first(passing);
        }
        StepInput rest = without(input, passing, nowMs);
        screen(rest.batches(), nowMs);
        return trial.apply(rest) == Trial.PASSED ? rest : rest.first(passing + (rest.items() == input.items() ? 1 : 0));
    }

    private StepInput without(StepInput input, int item, long nowMs) {
        var ghosts = new ArrayList<>(input.ghosts());
        var deliveries = new ArrayList<>(input.deliveries());
        int delivery = item - ghosts.size();
        if (delivery < 0) {
            log.error(
                    "ghosts-dropped shard={} from={}",
                    shard,
                    ghosts.remove(item).fromShard());
        } else if (delivery < deliveries.size()) {
            deliveries.set(delivery, emptied(deliveries.get(delivery)));
        } else {
            refuse(input.batches(), delivery - deliveries.size(), nowMs);
        }
        return new StepInput(ghosts, deliveries, input.batches());
    }

    /** Holding it back would stop all later transfers from its shard, cells included. */
    private Delivery emptied(Delivery delivery) {
        long number = delivery.transfer().number();
        log.error("transfer-dropped shard={} from={} number={}", shard, delivery.fromShard(), number);
        var empty = new Transfer(shard, number, new Cargo.Ids(new IdSet()).encode());
        return new Delivery(delivery.fromShard(), delivery.follows(), empty);
    }

    private void refuse(List<Waiting> batches, int rowOfAll, long nowMs) {
        int row = rowOfAll;
        for (Waiting batch : batches) {
            if (row < batch.rows()) {
                Observations rows = batch.submit().observations();
                boolean again = offences.containsKey(rows.sensor[row]);
                offences.put(rows.sensor[row], new Offence(nowMs, again));
                batch.poisonous().set(row);
                log.error(
                        "report-refused shard={} sensor={} seq={} barred={}",
                        shard,
                        rows.sensor[row],
                        rows.seq[row],
                        again);
                return;
            }
            row -= batch.rows();
        }
    }
}
