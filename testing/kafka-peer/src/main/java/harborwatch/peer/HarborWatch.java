package harborwatch.peer;

import harborwatch.checker.live.Access;
import harborwatch.checker.live.LiveCluster;
import harborwatch.checker.run.Subject;
import harborwatch.client.Format;
import harborwatch.model.Bbox;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;

/** Harbor Watch at its default settings, with one binary sender and one binary update stream. */
record HarborWatch(Path launcher) implements Contender {
    @Override
    public Subject start(Processes processes) throws IOException, InterruptedException {
        Path folder = processes.folder();
        int port = processes.basePort();
        Process cluster = processes.start(
                "cluster",
                List.of(launcher.toString(), "cluster", "--data", folder.toString(), "--base-port", "" + port));
        Path log = processes.log("cluster");
        while (!Files.readAllLines(log).contains("ready")) {
            if (!cluster.isAlive()) {
                throw new IOException("Harbor Watch did not start: " + Files.readString(log));
            }
            Thread.sleep(200);
        }
        List<URI> nodes = IntStream.rangeClosed(1, MACHINES)
                .mapToObj(node -> URI.create("http://127.0.0.1:" + (port + node)))
                .toList();
        String token = Files.readString(folder.resolve("admin.token")).strip();
        var audience = new LiveCluster.Audience(Format.BINARY, LiveCluster.Scrutiny.STREAM, Bbox.WORLD, List.of());
        try {
            return new LiveCluster(new Access(nodes, token, SSLContext.getDefault()), audience);
        } catch (NoSuchAlgorithmException e) {
            throw new IOException(e);
        }
    }
}
