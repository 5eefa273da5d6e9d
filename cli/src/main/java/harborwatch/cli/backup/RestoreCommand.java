package harborwatch.cli.backup;

import harborwatch.api.history.BackupEndpoints;
import harborwatch.api.history.BackupTable;
import harborwatch.cli.UserError;
import harborwatch.cli.access.ClientOptions;
import harborwatch.client.HarborClient;
import harborwatch.client.Retries;
import harborwatch.history.BackupItem;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Origin;
import harborwatch.history.gaps.Period;
import harborwatch.model.ByteWriter;
import harborwatch.services.alerts.OldAlerts;
import harborwatch.services.overflow.Bundle;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "restore",
        description = "Load a backup into a new, empty cluster of any size.",
        footer = {
            "",
            "The cluster's own tokens go on working. `token restore` lets in those of the backup that you name.",
            "If this is interrupted, run it again."
        })
@SuppressWarnings("NullAway.Init") // picocli sets the spec.
public final class RestoreCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ClientOptions cluster = new ClientOptions();

    @Parameters(paramLabel = "FOLDER", description = "What `backup` wrote.")
    private Path path = Path.of("");

    @Option(names = "--skip-damaged", description = "Load the rest if some items are damaged or missing.")
    private boolean skipsDamaged;

    @Option(
            names = "--allow-expiry",
            description = "Load it even if the cluster's retention will delete its oldest history.")
    private boolean allowsExpiry;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        var folder = new BackupFolder(path, out::println);
        try (var source = new RestoreSource(folder, cluster.nodes());
                HarborClient client = cluster.reach()) {
            Manifest newest = source.newest();
            if (!skipsDamaged) {
                requireIntact(newest, folder, out);
            }
            Manifest manifest = source.begin(newest, allowsExpiry ? Map.of() : needsOf(newest, folder), client);
            if (manifest.time() != newest.time()) {
                out.println("Carrying on with the backup that this restore began with. The folder has a later one.");
            }
            Gaps gaps = manifest.gaps();
            int whole = 0;
            for (BackupItem item : inOrder(manifest.allItems())) {
                if (load(item, manifest, folder, source, client)) {
                    whole++;
                } else if (skipsDamaged) {
                    out.println(item.id() + " is damaged or missing.");
                    gaps = gaps.and(manifest.gapsWithout(item));
                    if (Stream.of(BackupTable.ALERTS, BackupTable.OLD_ALERTS)
                                    .map(BackupTable::itemId)
                                    .anyMatch(item.id()::equals)
                            || item.id().startsWith(Bundle.PREFIX + "alerts")) {
                        byte[] lost = BackupEndpoints.partOf(OldAlerts.rowOfLost(new Period(0, manifest.time())), 0, 1);
                        Retries.patiently(
                                () -> client.post(requestFor(BackupTable.OLD_ALERTS.itemId(), manifest), lost));
                    }
                } else {
                    throw new UserError(
                            item.id() + " can no longer be read; run this again, with --skip-damaged to load the rest");
                }
            }
            byte[] origin = ByteWriter.bytesOf(new Origin(gaps, manifest.time())::write);
            Retries.patiently(() -> client.post("/v1/restore/gaps", origin));
            Retries.patiently(() -> client.delete("/v1/restore"));
            source.onFinished();
            Manifest.describe(gaps).forEach(out::println);
            out.printf("Restored %,d items, as of %s.%n", whole, Instant.ofEpochMilli(manifest.time()));
            out.println("The backup's tokens do not work yet, since some may have been revoked after it was made.");
            out.println("See them with: harbor-watch token restore " + path + " --list");
            out.println("Then run that with --only ID,ID in place of --list, to let in those that must work.");
        }
        return 0;
    }

    private static void requireIntact(Manifest manifest, BackupFolder folder, PrintWriter out) {
        List<BackupItem> damaged = manifest.allItems().stream()
                .filter(item -> !folder.isIntact(item))
                .toList();
        damaged.forEach(item -> out.println(item.id() + " is damaged or missing."));
        out.flush();
        if (!damaged.isEmpty()) {
            throw new UserError("the backup is damaged, so nothing was restored; --skip-damaged loads the rest");
        }
    }

    /** By these the cluster tells whether it would keep it all. */
    private static Map<String, Long> needsOf(Manifest manifest, BackupFolder folder) {
        long bytes = manifest.items().stream()
                .filter(item -> !item.kind().equals(BackupItem.TABLE))
                .mapToLong(item -> Math.max(
                        item.storedBytes(),
                        folder.filesOf(item)
                                .mapToLong(file -> file.toFile().length())
                                .sum()))
                .sum();
        var needs = new HashMap<>(Map.of("bytes", bytes));
        for (String kind : List.of(BackupItem.OBSERVATIONS, BackupItem.TRAILS)) {
            manifest.startOf(kind).ifPresent(start -> needs.put(kind + "_from", start));
        }
        return needs;
    }

    /** By time within a kind, which is the order in which items expire. Versions keep their order. */
    private static List<BackupItem> inOrder(List<BackupItem> items) {
        Comparator<BackupItem> tablesLast =
                Comparator.comparing(item -> item.kind().equals(BackupItem.TABLE));
        return items.stream()
                .filter(item -> !BackedUpTokens.areIn(item))
                .sorted(tablesLast.thenComparing(BackupItem::id))
                .toList();
    }

    private static String requestFor(String id, Manifest manifest) {
        return "/v1/restore/%s?complete_from=%d&backup_time=%d".formatted(id, manifest.completeFrom(), manifest.time());
    }

    /** Loads the parts that are intact. True if all are. */
    private static boolean load(
            BackupItem item, Manifest manifest, BackupFolder folder, RestoreSource source, HarborClient client)
            throws IOException, InterruptedException {
        String request = requestFor(item.id(), manifest);
        boolean isWhole = true;
        for (Path file : folder.filesOf(item).toList()) {
            Optional<byte[]> content = source.read(file);
            if (content.isPresent()) {
                Retries.patiently(() -> client.post(request, content.get()));
            }
            isWhole &= content.isPresent();
        }
        return isWhole;
    }
}
