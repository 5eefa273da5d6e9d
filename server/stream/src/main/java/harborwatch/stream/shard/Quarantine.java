package harborwatch.stream.shard;

import harborwatch.model.Verdict;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.Transfer;
import harborwatch.stream.message.Message.Delivery;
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

    /** The input with the rows of barred sensors refused. */
    StepInput screen(StepInput input, long nowMs) {
        offences.values().removeIf(offence -> nowMs - offence.atMs() > MEMORY_MS);
        if (offences.isEmpty()) {
            return input;
        }
        var screened = new ArrayList<Slice>();
        for (Slice slice : input.slices()) {
            int from = slice.from();
            do {
                int end = from;
                while (end < slice.to() && slice.sensor(end).equals(slice.sensor(from))) {
                    end++;
                }
                Offence offence = end == from ? null : offences.get(slice.sensor(from));
                boolean barred = offence != null && offence.barred();
                screened.add(new Slice(slice.batch(), from, end, barred ? Verdict.INVALID : slice.ifNew()));
                from = end;
            } while (from < slice.to());
        }
        return new StepInput(input.ghosts(), input.deliveries(), screened);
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
        StepInput rest = screen(without(input, passing, nowMs), nowMs);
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
            int row = delivery - deliveries.size();
            blame(input.slices(), row, nowMs);
            return new StepInput(ghosts, deliveries, input.refusing(row, row + 1, Verdict.INVALID));
        }
        return new StepInput(ghosts, deliveries, input.slices());
    }

    /** Holding it back would stop all later transfers from its shard, cells included. */
    private Delivery emptied(Delivery delivery) {
        long number = delivery.transfer().number();
        log.error("transfer-dropped shard={} from={} number={}", shard, delivery.fromShard(), number);
        var empty = new Transfer(shard, number, new Cargo.Ids(new IdSet()).encode());
        return new Delivery(delivery.fromShard(), delivery.follows(), empty);
    }

    private void blame(List<Slice> slices, int rowOfAll, long nowMs) {
        int offset = rowOfAll;
        for (Slice slice : slices) {
            if (offset < slice.rows()) {
                String sensor = slice.sensor(slice.from() + offset);
                long seq = slice.batch().submit.observations().seq[slice.from() + offset];
                boolean again = offences.containsKey(sensor);
                offences.put(sensor, new Offence(nowMs, again));
                log.error("report-refused shard={} sensor={} seq={} barred={}", shard, sensor, seq, again);
                return;
            }
            offset -= slice.rows();
        }
    }
}
