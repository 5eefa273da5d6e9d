package harborwatch.cli.backup;

import harborwatch.api.history.BackupEndpoints.Listing;
import harborwatch.cli.UserError;
import harborwatch.cli.access.ClientOptions;
import harborwatch.client.HarborClient;
import harborwatch.client.Retries;
import harborwatch.history.BackupItem;
import harborwatch.history.gaps.Gaps;
import harborwatch.services.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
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
import tools.jackson.databind.JsonNode;

@Command(
        name = "backup",
        description =
                "Copy a running cluster's observations, history, alerts, tokens and all that people have entered into a folder.",
        footer = {
            "",
            "Run again on the same folder, it checks what is there and adds what is new. It exits with 1 if",
            "something there is damaged that the cluster no longer has, or if something expired before it could",
            "be copied. A token with the role backup is enough."
        })
@SuppressWarnings("NullAway.Init") // picocli sets the spec.
public final class BackupCommand implements Callable<Integer> {
    private static final int KEYS_SHOWN = 20;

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
        try (HarborClient client = cluster.reach()) {
            BackupFolder folder = open();
            try (var lock = FileChannel.open(folder.lock(), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                if (lock.tryLock() == null) {
                    throw new UserError("another backup is writing to " + path
                            + ", or a restore that cannot write there is reading it");
                }
                return update(folder, client);
            }
        }
    }

    private BackupFolder open() throws IOException {
        if (Files.isRegularFile(path)) {
            throw new UserError(path + " is not a folder");
        }
        var folder = new BackupFolder(path, spec.commandLine().getOut()::println);
        if (Files.exists(path)
                && !Files.exists(folder.lock())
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
        JsonNode listed = Json.MAPPER.readTree(Retries.patiently(() -> client.get("/v1/backup")));
        if (!listed.has("expiries")) {
            throw new UserError("the cluster runs an older release; back it up with that release's program");
        }
        Listing now = Json.MAPPER.treeToValue(listed, Listing.class);
        Optional<Manifest> before = folder.manifest();
        if (before.isPresent() && !before.get().cluster().equals(now.cluster())) {
            throw new UserError(path + " is a backup of another cluster; give this one a folder of its own");
        }
        BackupRun.Outcome outcome = new BackupRun(folder, before, now, (item, part) -> read(item, part, client)).run();
        if (outcome.outlived() > 0) {
            out.printf(
                    "The cluster has lost part of %,d items that this backup holds. The backup keeps both versions.%n",
                    outcome.outlived());
        }
        outcome.lostRows()
                .forEach((table, keys) -> out.printf(
                        "The cluster has gone back to an older %s. For %,d entries, a restore gives what this backup held, unless they are put again: %s%n",
                        table, keys.size(), String.join(", ", keys.subList(0, Math.min(keys.size(), KEYS_SHOWN)))));
        outcome.damaged().forEach(item -> out.println(item.id() + " is damaged, and the cluster no longer has it."));
        Manifest.describe(outcome.missed())
                .forEach(gap -> out.println(gap + " They expired before they could be copied."));
        boolean isWhole = outcome.damaged().isEmpty() && outcome.missed().equals(Gaps.NONE);
        out.printf(
                "Backed up %sas of %s: %,d items, for which %,.1f MB were copied.%n",
                isWhole ? "" : "the rest ",
                Instant.ofEpochMilli(now.time()),
                outcome.manifest().allItems().size(),
                bytesCopied / 1e6);
        if (!isWhole) {
            return 1;
        }
        try {
            client.post("/v1/backup", Json.MAPPER.writeValueAsBytes(Map.of("time", now.time())));
        } catch (IOException e) {
            out.println("The backup is whole, but the cluster could not note its time: " + e.getMessage());
        }
        return 0;
    }

    private byte[] read(BackupItem item, int part, HarborClient client) throws IOException, InterruptedException {
        String request = "/v1/backup/%s?version=%s&as_of=%d&parts=%d&part=%d"
                .formatted(item.id(), item.version(), item.asOf(), item.parts(), part);
        long startNanos = System.nanoTime();
        byte[] content = Retries.patiently(() -> client.get(request));
        bytesCopied += content.length;
        long dueNanos = (long) (content.length * 1e3 / megabytesPerSecond);
        Thread.sleep(Math.max(0, dueNanos - (System.nanoTime() - startNanos)) / 1_000_000);
        return content;
    }
}
