package harborwatch.history.archive;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** SeaweedFS on loopback. Its program {@code weed} must be on the path, where {@code run-tests} puts it. */
public final class S3Server implements AutoCloseable {
    public static final String BUCKET = "s3://harbor";

    /** Each has a port for HTTP and one for gRPC. */
    private static final List<String> SERVICES = List.of("s3", "master", "volume", "filer");

    private static final String IDENTITIES = """
            {"identities": [
              {"name": "node", "credentials": [{"accessKey": "node", "secretKey": "for tests"}], "actions": ["Admin"]}]}
            """;

    private final int port = freePorts();
    private final Process process;

    /** Returns once it can store objects. */
    public S3Server(Path folder) throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of(
                "weed",
                "server",
                "-s3",
                "-ip=127.0.0.1",
                "-dir=" + folder,
                "-master.peers=none",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=64",
                "-volume.minFreeSpace=0",
                "-s3.port.iceberg=0",
                "-s3.localSocket=s3.sock",
                "-filer.localSocket=filer.sock",
                "-s3.config=" + Files.writeString(folder.resolve("identities.json"), IDENTITIES)));
        for (int each = 0; each < SERVICES.size(); each++) {
            command.add("-%s.port=%d".formatted(SERVICES.get(each), port + 2 * each));
            command.add("-%s.port.grpc=%d".formatted(SERVICES.get(each), port + 2 * each + 1));
        }
        Path log = folder.resolve("weed.log");
        process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(3);
        // The filer makes the bucket, as it does any folder.
        while (statusOf("PUT", port + 2 * SERVICES.indexOf("filer"), "/buckets/harbor/first") / 100 != 2
                || statusOf("GET", port, "/status") != 200) {
            if (!process.isAlive() || System.nanoTime() > deadline) {
                close();
                throw new IOException("SeaweedFS did not start:\n" + Files.readString(log));
            }
            Thread.sleep(200);
        }
    }

    /** All that a client needs. */
    public Map<String, String> environment() {
        return Map.of(
                "AWS_ENDPOINT_URL_S3",
                "http://127.0.0.1:" + port,
                "AWS_ACCESS_KEY_ID",
                "node",
                "AWS_SECRET_ACCESS_KEY",
                "for tests");
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    /** Or 0. */
    private static int statusOf(String method, int port, String path) throws InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                .method(method, HttpRequest.BodyPublishers.ofString("?"))
                .version(HttpClient.Version.HTTP_1_1)
                .timeout(Duration.ofSeconds(30))
                .build();
        try (var client = HttpClient.newHttpClient()) {
            return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
        } catch (IOException e) {
            return 0;
        }
    }

    /** The first of some, apart from those of clusters and of outgoing connections. */
    private static int freePorts() {
        return new Random()
                .ints(21_500, 21_990)
                .filter(first ->
                        IntStream.range(first, first + 2 * SERVICES.size()).allMatch(S3Server::isFree))
                .findFirst()
                .orElseThrow();
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException taken) {
            return false;
        }
    }
}
