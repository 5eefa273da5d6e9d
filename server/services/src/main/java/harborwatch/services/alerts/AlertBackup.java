package harborwatch.services.alerts;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertCommand.Recall;
import harborwatch.model.alert.AlertCommand.Restore;
import harborwatch.model.alert.Recalled;
import harborwatch.picture.alerts.AlertSource;
import harborwatch.picture.port.PictureException;
import harborwatch.stream.gateway.AlertDesk;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** All the alerts, open and closed, and the cancellations and closes that the shards remember, as two tables of a backup. */
public record AlertBackup(AlertSource alerts, AlertDesk desk) {
    private static final int RESTORED_AT_ONCE = 200;

    /** By id, each with its case once the cluster's level allows that. It fails unless every shard answers. */
    public CompletableFuture<Map<String, String>> table(Executor encoding) {
        return alerts.read(_ -> true).thenCompose(found -> {
            if (!found.missingShards().isEmpty()) {
                throw PictureException.unconfirmed(found.missingShards());
            }
            // After the alerts, so that a case knows of every call that its alert does.
            var cases = new HashMap<Long, byte[]>();
            return recall(new Recall(false, Long.MIN_VALUE), row -> cases.put(row.id(), row.payload()))
                    .thenApplyAsync(_ -> tableOf(found.alerts(), cases), encoding);
        });
    }

    static Map<String, String> tableOf(List<Alert> alerts, Map<Long, byte[]> cases) {
        return alerts.stream()
                .collect(Collectors.toMap(
                        alert -> TrackRows.idText(alert.id()),
                        alert -> Base64.getEncoder()
                                .encodeToString(
                                        new Restore(alert, cases.getOrDefault(alert.id(), new byte[0])).encode())));
    }

    /** By their fingerprints, since most shards have the same rows. */
    public CompletableFuture<Map<String, String>> endings() {
        var table = new HashMap<String, String>();
        return recall(
                        new Recall(true, Long.MIN_VALUE),
                        row -> table.computeIfAbsent(
                                Hashing.farmHashFingerprint64()
                                        .hashBytes(row.payload())
                                        .toString(),
                                _ -> Base64.getEncoder().encodeToString(row.payload())))
                .thenApply(_ -> table);
    }

    private CompletableFuture<Void> recall(Recall page, Consumer<Recalled> each) {
        return desk.submit(List.of(page)).thenComposeAsync(outcomes -> {
            List<Recalled> rows = outcomes.getFirst().recalled();
            rows.forEach(each);
            return rows.isEmpty()
                    ? CompletableFuture.allOf()
                    : recall(new Recall(page.ofEndings(), rows.getLast().id() + 1), each);
        });
    }

    /** It may be repeated. */
    public CompletableFuture<Void> restore(Map<String, String> table) {
        return submit(table, Restore::decode);
    }

    /** So may this. */
    public CompletableFuture<Void> restoreEndings(Map<String, String> table) {
        return submit(table, AlertCommand.Remember::new);
    }

    private CompletableFuture<Void> submit(Map<String, String> table, Function<byte[], AlertCommand> commandOf) {
        List<AlertCommand> commands = table.values().stream()
                .map(text -> commandOf.apply(Base64.getDecoder().decode(text)))
                .toList();
        CompletableFuture<Void> done = CompletableFuture.allOf();
        for (List<AlertCommand> some : Lists.partition(commands, RESTORED_AT_ONCE)) {
            done = done.thenCompose(_ -> desk.submit(some)).thenAccept(_ -> {});
        }
        return done;
    }
}
