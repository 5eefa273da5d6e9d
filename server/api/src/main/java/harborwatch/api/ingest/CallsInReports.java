package harborwatch.api.ingest;

import com.google.common.collect.Lists;
import harborwatch.model.Condition;
import harborwatch.model.Observations;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertOutcome;
import harborwatch.model.alert.Signal;
import harborwatch.services.ApiException;
import harborwatch.services.access.Grant;
import harborwatch.stream.gateway.AlertDesk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The word on distress in reports that no tracker will take, because of their dates. */
record CallsInReports(List<AlertCommand> calls) {
    private static final int CALLS_AT_ONCE = 50;

    static CallsInReports of(Observations rows, IntStream signalling, Grant caller, long nowMs) {
        return new CallsInReports(signalling
                .<AlertCommand>mapToObj(row -> {
                    char condition = Condition.withBeacon(rows.condition[row], rows.identity[row]);
                    return new AlertCommand.Hear(
                            Signal.of(rows, row, condition, Math.min(nowMs, rows.time[row])), caller.id());
                })
                .toList());
    }

    boolean isEmpty() {
        return calls.isEmpty();
    }

    CompletableFuture<Void> handTo(AlertDesk desk) {
        CompletableFuture<Void> done = CompletableFuture.allOf();
        for (List<AlertCommand> part : Lists.partition(calls, CALLS_AT_ONCE)) {
            done = done.thenCompose(_ -> desk.submit(part)).thenAccept(outcomes -> {
                if (outcomes.stream().anyMatch(outcome -> outcome.result() == AlertOutcome.Result.FULL)) {
                    throw new ApiException(503, "this token has too many open alerts; send these again");
                }
            });
        }
        return done;
    }
}
