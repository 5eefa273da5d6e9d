package harborwatch.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import harborwatch.cli.Main;
import harborwatch.history.BackupItem;
import harborwatch.history.gaps.Gaps;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restores into a server that, as a cluster does, carries on only with the backup that it has begun. */
@Timeout(30)
final class RestoreCommandTest {
    private final BackupFolder folder;
    private final Path token;
    private final Path home;
    private final String realHome = System.getProperty("user.home");
    private final HttpServer cluster;
    private final List<String> loaded = new CopyOnWriteArrayList<>();
    private volatile String begun = "";
    private volatile boolean backsUpAmidRestore;
    private volatile boolean refusesTables;

    RestoreCommandTest(@TempDir Path work) throws IOException {
        folder = new BackupFolder(work.resolve("backup"), _ -> {});
        Files.createDirectories(folder.parts());
        home = work.resolve("home");
        System.setProperty("user.home", home.toString());
        token = Files.writeString(work.resolve("token"), "token");
        cluster = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
        cluster.start();
        backUp(1);
    }

    @AfterEach
    void stop() {
        cluster.stop(0);
        System.setProperty("user.home", realHome);
    }

    @Test
    void aBackupAmidARestoreLeavesItAllThatItNeeds() throws IOException {
        backsUpAmidRestore = true;

        assertThat(restore()).isZero();
        assertThat(loaded).containsExactly("trails-1-0 at 1", "table-names at 1");
        nothingIsKeptForIt();
    }

    @Test
    void anInterruptedRestoreCarriesOnAfterMoreBackups() throws IOException {
        carriesOnAfterMoreBackups();
    }

    @Test
    void itLeavesThePinOfAnotherRestoreFromTheSameBackup() throws IOException {
        Path others = folder.pin(folder.requireManifest(), "ffffffff");
        refusesTables = true;
        assertThat(restore()).isOne();
        backUp(2);
        refusesTables = false;

        assertThat(restore()).isZero();
        assertThat(folder.pins()).containsExactly(others);
    }

    private void carriesOnAfterMoreBackups() throws IOException {
        refusesTables = true;
        assertThat(restore()).isOne();
        backUp(2);
        backUp(3);
        refusesTables = false;

        assertThat(restore()).isZero();
        assertThat(loaded).containsExactly("trails-1-0 at 1", "trails-1-0 at 1", "table-names at 1");
        nothingIsKeptForIt();
    }

    @Test
    void soDoesOneThatCannotWriteToTheFolder() throws IOException {
        blockThePin();
        carriesOnAfterMoreBackups();
        assertThat(home.resolve(".harbor-watch/restores")).isEmptyDirectory();
    }

    @Test
    void aFolderThatCannotBeWrittenToIsRestoredEvenWithNoHomeFolder() throws IOException {
        blockThePin();
        Files.createFile(home);
        Files.createFile(folder.lock());

        assertThat(restore()).isZero();
        assertThat(loaded).hasSize(2);
    }

    @Test
    void aRestoreThatIsRefusedKeepsNothing() throws IOException {
        begun = "another backup";

        assertThat(restore()).isOne();
        assertThat(loaded).isEmpty();
        nothingIsKeptForIt();
    }

    /** Permissions would not stop root, so a folder takes the place of the pin's draft. */
    private void blockThePin() throws IOException {
        try (var source = new RestoreSource(folder, List.of(url()))) {
            var _ = source.newest();
            Files.createDirectories(Path.of(folder.pins().getFirst() + ".draft", "taken"));
        }
    }

    private URI url() {
        return URI.create("http://127.0.0.1:" + cluster.getAddress().getPort());
    }

    private void nothingIsKeptForIt() throws IOException {
        backUp(9);
        try (Stream<Path> files = Files.list(folder.parts())) {
            assertThat(files).hasSize(2);
        }
    }

    private int restore() {
        return Main.commandLine().execute("restore", "--url=" + url(), "--token-file=" + token, "" + folder.path());
    }

    private void backUp(long time) throws IOException {
        List<BackupItem> items = Stream.of("trails-1-0", "table-names")
                .map(id -> new BackupItem(id, "at" + time, 1, 0))
                .toList();
        for (BackupItem item : items) {
            BackupFolder.write(folder.fileOf(item, 0), (item.id() + " at " + time).getBytes(UTF_8));
        }
        folder.save(new Manifest(BackupFolder.FORMAT, "coast", time, 0, items, Gaps.NONE));
    }

    private void answer(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
        int status = 200;
        if (path.equals("/v1/restore") && !body.isEmpty()) {
            begun = begun.isEmpty() ? body : begun;
            status = begun.equals(body) ? 200 : 409;
        } else if (path.contains("table") && refusesTables) {
            status = 401;
        } else if (path.contains("-")) {
            loaded.add(body);
            if (backsUpAmidRestore) {
                backUp(2);
            }
        }
        exchange.getResponseHeaders().add("X-Content-Type-Options", "nosniff");
        exchange.getResponseHeaders().add("Cache-Control", "no-store");
        exchange.sendResponseHeaders(status, 0);
        exchange.getResponseBody().write((status == 200 ? "" : "{\"error\":\"no\"}").getBytes(UTF_8));
        exchange.close();
    }
}
