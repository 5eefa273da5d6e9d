package harborwatch.stream.gateway;

import harborwatch.model.DistressLane;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import harborwatch.model.Verdict;
import harborwatch.stream.gateway.Outcome.Refusal;
import harborwatch.stream.message.Message.Answered;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Refuses the rows that a link has no room for, without sending them. Only their ids cross, at about two bits each, since a repeat
 * must not be refused. Distress crosses at once, and rows that an earlier attempt may have saved wait for room.
 */
record Shedding(RepeatFinder repeats, Consumer<Part> send, Consumer<Part> hold) {
    private static final Answered NO_ANSWER =
            new Answered(0, 0, 0, Thinning.NONE, new int[0], new int[0], new ObservationIds());

    void shed(Part part) {
        Request request = part.request();
        IntPredicate isDistress = row -> DistressLane.isDistress(part.observations(), row);
        pass(part, isDistress, send);
        pass(part, isDistress.negate(), request.wasInDoubt ? hold : this::refuseAllButRepeats);
        request.close(part.shard(), List.of(), NO_ANSWER);
    }

    private void refuseAllButRepeats(Part part) {
        Observations rows = part.observations();
        var ids = new ObservationIds();
        for (int row = 0; row < rows.size(); row++) {
            ids.add(rows.sensor[row], rows.seq[row]);
            ids.addArea(Thinning.areaOf(part.leaves()[row]));
        }
        var _ = repeats.find(ids).whenComplete((saved, failure) -> {
            if (failure != null) {
                part.request().fail("shard " + part.shard() + " did not say in time which of these it has saved");
                return;
            }
            IntPredicate isRepeat = row -> saved.contains(rows.sensor[row], rows.seq[row]);
            pass(part, isRepeat, send);
            List<Refusal> refusals = IntStream.range(0, rows.size())
                    .filter(isRepeat.negate())
                    .mapToObj(row -> new Refusal(part.requestRows()[row], Verdict.OVERLOAD, rows.time[row]))
                    .toList();
            part.request().close(part.shard(), refusals, NO_ANSWER);
        });
    }

    private static void pass(Part part, IntPredicate isChosen, Consumer<Part> next) {
        List<Part> chosen = part.split(IntStream.range(0, part.leaves().length)
                .map(row -> isChosen.test(row) ? part.shard() : Part.NO_SHARD)
                .toArray());
        part.request().open(chosen.size());
        chosen.forEach(next);
    }
}
