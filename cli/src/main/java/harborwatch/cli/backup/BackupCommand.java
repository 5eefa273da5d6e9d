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
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "backup",
        description = "Copy a running cluster's observations, history, names and tokens into a folder.",
        footer = {
            "",
            "Run again on the same folder, it checks what is there and adds what is new. It exits with 1 if",
            "something there is damaged that the cluster no longer has. A token with the role backup is enough."
        })
@SuppressWarnings("NullAway.Init") // picocli sets the spec.
public final class BackupCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ClientOptions cluster = new ClientOptions();

    @Parameters(paramLabel = "FOLDER", description = "A new or empty folder, or an earlier backup of this cluster.")
    private Path path = Path.of("");

    @Option(
            names = "--mb-per-second",
            paramLabel = "N",
            description = "The most to take from the cluster. Default: ${DEFAULT-VALUE}.")
    private double megabytesPerSecond = 50;

    private long bytesCopied;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!(megabytesPerSecond > 0)) {
            throw new UserError("--mb-per-second must be above 0");
        }
        try (HarborClient client = cluster.connect()) {
            BackupFolder folder = open();
            try (var lock =
                    FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                if (lock.tryLock() == null) {
                    throw new UserError("another backup is writing to " + path);
                }
                return update(folder, client);
            }
        }
    }

    private BackupFolder open() throws IOException {
        if (Files.isRegularFile(path)) {
            throw new UserError(path + " is not a folder");
        }
        var folder = new BackupFolder(path);
        if (Files.exists(path)
                && !Files.exists(path.resolve("lock"))
                && folder.manifest().isEmpty()) {
            try (Stream<Path> files = Files.list(path)) {
                if (files.anyMatch(file -> !file.endsWith("lost+found"))) {
                    throw new UserError(path + " is neither empty nor a backup");
                }
            }
        }
        Files.createDirectories(
                folder.parts(), PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        return folder;
    }

    private int update(BackupFolder folder, HarborClient client) throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        Manifest now = Replies.JSON.readValue(Retries.patiently(() -> client.get("/v1/backup")), Manifest.class);
        Manifest before =
                folder.manifest().orElse(new Manifest(0, now.cluster(), now.time(), now.completeFrom(), List.of()));
        if (!before.cluster().equals(now.cluster())) {
            throw new UserError(path + " is a backup of another cluster; give this one a folder of its own");
        }
        if (now.completeFrom() > before.time()) {
            out.printf(
                    "Observations from %s to %s expired before they could be copied. Back up more often.%n",
                    Instant.ofEpochMilli(before.time()), Instant.ofEpochMilli(now.completeFrom()));
        }
        var items = new TreeMap<String, BackupItem>();
        var unchecked = new TreeMap<String, BackupItem>();
        before.items().forEach(item -> unchecked.put(item.id(), item));
        for (BackupItem item :
                now.items().stream().sorted(RestoreCommand.IN_ORDER).toList()) {
            if (folder.isIntact(item) || copy(item, folder, client)) {
                items.put(item.id(), item);
                unchecked.remove(item.id());
            }
        }
        int damaged = 0;
        for (BackupItem item : unchecked.values()) {
            items.put(item.id(), item);
            if (!folder.isIntact(item)) {
                out.println(item.id() + " is damaged, and the cluster no longer has it.");
                damaged++;
            }
        }
        folder.save(new Manifest(
                BackupFolder.FORMAT, now.cluster(), now.time(), before.completeFrom(), List.copyOf(items.values())));
        out.printf(
                "Backed up as of %s: %,d items, for which %,.1f MB were copied.%n",
                Instant.ofEpochMilli(now.time()), items.size(), bytesCopied / 1e6);
        if (damaged > 0) {
            return 1;
        }
        try {
            client.post("/v1/backup", Replies.JSON.writeValueAsBytes(Map.of("time", now.time())));
        } catch (IOException e) {
            out.println("The backup is whole, but the cluster could not note its time: " + e.getMessage());
        }
        return 0;
    }

    /** False if the item has expired since it was listed. */
    private boolean copy(BackupItem item, BackupFolder folder, HarborClient client)
            throws IOException, InterruptedException {
        for (int part = 0; part < item.parts(); part++) {
            Path file = folder.fileOf(item, part);
            String request = "/v1/backup/%s?version=%s&as_of=%d&parts=%d&part=%d"
                    .formatted(item.id(), item.version(), item.asOf(), item.parts(), part);
            long startNanos = System.nanoTime();
            byte[] content = Retries.patiently(() -> client.get(request));
            if (content.length == 0) {
                return false;
            }
            BackupFolder.write(file, content);
            bytesCopied += content.length;
            long dueNanos = (long) (content.length * 1e3 / megabytesPerSecond);
            Thread.sleep(Math.max(0, dueNanos - (System.nanoTime() - startNanos)) / 1_000_000);
        }
        return true;
    }
}
