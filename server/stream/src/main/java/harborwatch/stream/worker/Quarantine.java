package harborwatch.stream.worker;

import harborwatch.model.ByteWriter;
import harborwatch.model.ObservationCodec;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import harborwatch.stream.message.Message.Delivery;
import harborwatch.stream.message.Message.Ghosts;
import harborwatch.stream.shard.Evidence;
import harborwatch.stream.shard.Slice;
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

    /**
     * @param sound what can go on
     * @param poisoned a transfer that the tracker fails on, and that must be taken without it before the rest
     */
    record Finding(StepInput sound, @Nullable Delivery poisoned) {}

    private final int shard;
    private final Evidence evidence;
    private final Map<String, Offence> offences = new HashMap<>();

    Quarantine(int shard, Evidence evidence) {
        this.shard = shard;
        this.evidence = evidence;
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

    /** Null if a step fails with no input at all. */
    @Nullable
    Finding isolate(StepInput input, Function<StepInput, Trial> trial, long nowMs) {
        Trial failure = trial.apply(input);
        if (failure == Trial.PASSED) {
            return new Finding(input, null);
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
            return new Finding(input.first(passing), null);
        }
        int delivery = passing - input.ghosts().size();
        if (delivery >= 0 && delivery < input.deliveries().size()) {
            return upTo(delivery, input);
        }
        StepInput rest = screen(without(input, passing, nowMs), nowMs);
        int untilNextFault = passing + (rest.items() == input.items() ? 1 : 0);
        return new Finding(trial.apply(rest) == Trial.PASSED ? rest : rest.first(untilNextFault), null);
    }

    /** Transfers are taken in order, so the earlier ones go first, and the faulty one is met again with none before it. */
    private Finding upTo(int faulty, StepInput input) {
        var sound = new StepInput(input.ghosts(), input.deliveries().subList(0, faulty), input.slices());
        if (faulty > 0) {
            return new Finding(sound, null);
        }
        Delivery delivery = input.deliveries().getFirst();
        long number = delivery.transfer().number();
        log.error("transfer-salvaged shard={} from={} number={}", shard, delivery.fromShard(), number);
        evidence.keep(
                "transfer-%d-to-%d-%d".formatted(delivery.fromShard(), shard, number),
                delivery.transfer().cargo());
        return new Finding(sound, delivery);
    }

    private StepInput without(StepInput input, int item, long nowMs) {
        var ghosts = new ArrayList<>(input.ghosts());
        if (item < ghosts.size()) {
            Ghosts dropped = ghosts.remove(item);
            log.error("ghosts-dropped shard={} from={}", shard, dropped.fromShard());
            evidence.keep("ghosts-%d-to-%d".formatted(dropped.fromShard(), shard), dropped.ghosts());
            return new StepInput(ghosts, input.deliveries(), input.slices());
        }
        int row = item - ghosts.size() - input.deliveries().size();
        blame(input.slices(), row, nowMs);
        return new StepInput(ghosts, input.deliveries(), input.refusing(row, row + 1, Verdict.INVALID));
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
                var report = new Observations();
                report.add(slice.batch().submit.observations(), slice.from() + offset);
                var bytes = new ByteWriter();
                ObservationCodec.write(bytes, report);
                evidence.keep("report-" + shard, bytes.toBytes());
                return;
            }
            offset -= slice.rows();
        }
    }
}
