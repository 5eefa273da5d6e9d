package harborwatch.cli.backup;

import harborwatch.api.http.Replies;
import harborwatch.cli.UserError;
import harborwatch.cli.access.ClientOptions;
import harborwatch.cli.backup.BackupFolder.Manifest;
import harborwatch.client.HarborClient;
import harborwatch.client.Retries;
import harborwatch.history.BackupItem;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "restore",
        description = "Load a backup into a new, empty cluster of any size.",
        footer = {"", "The cluster's own tokens go on working. If this is interrupted, run it again."})
@SuppressWarnings("NullAway.Init") // picocli sets the spec.
public final class RestoreCommand implements Callable<Integer> {
    /** By time within a kind, which is the order in which items expire. */
    static final Comparator<BackupItem> IN_ORDER = Comparator.comparing(BackupItem::id);

    @Spec
    private CommandSpec spec;

    @Mixin
    private ClientOptions cluster = new ClientOptions();

    @Parameters(paramLabel = "FOLDER", description = "What `backup` wrote.")
    private Path path = Path.of("");

    @Option(names = "--skip-damaged", description = "Load the rest if some items are damaged or missing.")
    private boolean skipsDamaged;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        var folder = new BackupFolder(path);
        Manifest manifest = folder.manifest().orElseThrow(() -> new UserError(path + " holds no finished backup"));
        try (HarborClient client = cluster.connect()) {
            var intact = new ArrayList<BackupItem>();
            for (BackupItem item : manifest.items()) {
                if (folder.isIntact(item)) {
                    intact.add(item);
                } else {
                    out.println(item.id() + " is damaged or missing.");
                }
            }
            out.flush();
            if (intact.size() < manifest.items().size() && !skipsDamaged) {
                throw new UserError("the backup is damaged, so nothing was restored; --skip-damaged loads the rest");
            }
            load(intact, manifest, folder, client);
            out.printf("Restored %,d items, as of %s.%n", intact.size(), Instant.ofEpochMilli(manifest.time()));
        }
        return 0;
    }

    /** The tables go last, so that sensors with the old tokens are let in only when all else is there. */
    private static void load(List<BackupItem> items, Manifest manifest, BackupFolder folder, HarborClient client)
            throws IOException, InterruptedException {
        byte[] name = Replies.JSON.writeValueAsBytes(Map.of("backup", manifest.cluster() + "/" + manifest.time()));
        Retries.patiently(() -> client.post("/v1/restore", name));
        Comparator<BackupItem> tablesLast =
                Comparator.comparing(item -> item.id().startsWith("table-"));
        for (BackupItem item :
                items.stream().sorted(tablesLast.thenComparing(IN_ORDER)).toList()) {
            for (int part = 0; part < item.parts(); part++) {
                Path file = folder.fileOf(item, part);
                byte[] content = BackupFolder.read(file).orElseThrow(() -> new UserError(file + " has changed"));
                String request =
                        "/v1/restore/%s?part=%d&complete_from=%d".formatted(item.id(), part, manifest.completeFrom());
                Retries.patiently(() -> client.post(request, content));
            }
        }
        Retries.patiently(() -> client.delete("/v1/restore"));
    }
}
