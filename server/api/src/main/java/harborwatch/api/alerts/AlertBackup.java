package harborwatch.api.alerts;

import com.google.common.collect.Lists;
import harborwatch.api.http.ApiException;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.AlertCodec;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertOutcome;
import harborwatch.picture.alerts.AlertSource;
import harborwatch.picture.port.PictureException;
import harborwatch.stream.gateway.AlertDesk;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/** All the alerts, open and closed, as one more table of a backup. */
public record AlertBackup(AlertSource alerts, AlertDesk desk) {
    private static final int RESTORED_AT_ONCE = 200;

    /** By id. It fails unless every shard answers. */
    public CompletableFuture<Map<String, String>> table(Executor encoding) {
        return alerts.read(_ -> true)
                .thenApplyAsync(
                        found -> {
                            if (!found.missingShards().isEmpty()) {
                                throw PictureException.unconfirmed(found.missingShards());
                            }
                            return found.alerts().stream()
                                    .collect(Collectors.toMap(
                                            alert -> TrackRows.idText(alert.id()),
                                            alert -> Base64.getEncoder().encodeToString(AlertCodec.encode(alert))));
                        },
                        encoding);
    }

    /** It may be repeated. */
    public CompletableFuture<Void> restore(Map<String, String> table) {
        List<AlertCommand> commands = table.values().stream()
                .<AlertCommand>map(text -> new AlertCommand.Restore(
                        AlertCodec.decode(Base64.getDecoder().decode(text))))
                .toList();
        CompletableFuture<Void> done = CompletableFuture.allOf();
        for (List<AlertCommand> some : Lists.partition(commands, RESTORED_AT_ONCE)) {
            done = done.thenCompose(_ -> desk.submit(some)).thenAccept(outcomes -> {
                if (outcomes.contains(AlertOutcome.of(AlertOutcome.Result.NOT_YET))) {
                    throw new ApiException(409, "these alerts need the upgrade to be finalized");
                }
            });
        }
        return done;
    }
}
