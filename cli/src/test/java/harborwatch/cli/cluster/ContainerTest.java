package harborwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.client.HarborClient;
import harborwatch.node.config.ClusterFolder;
import harborwatch.node.tls.Credentials;
import harborwatch.node.tls.Pem;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Runs the files in {@code packaging} with no container engine. Each pod is a mount namespace, with a loopback address of its own. */
@Timeout(300)
final class ContainerTest {
    private static final Path PACKAGING = Path.of("../packaging");
    private static final String PEERS = ".peers.harbor-watch.svc.cluster.local";

    private final Path root;
    private final Path launcher;
    private final int basePort = FreePorts.base();
    private final List<Process> processes = new ArrayList<>();

    ContainerTest(@TempDir Path root) throws IOException {
        this.root = root;
        launcher = LauncherTest.layOutRelease(root);
    }

    @AfterEach
    void stop() throws InterruptedException {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    void theStatefulSetServesBehindNginxThroughARenewalAndAPodsDeath() throws Exception {
        Path files = root.resolve("etc/harbor-watch");
        String hosts = IntStream.rangeClosed(1, 3)
                .mapToObj(node -> "node-" + node + PEERS)
                .collect(Collectors.joining(","));
        assertThat(new ProcessBuilder(
                                launcher.toString(),
                                "init",
                                "--data=" + files,
                                "--same-ports",
                                "--hosts=" + hosts,
                                "--base-port=" + basePort)
                        .start()
                        .waitFor())
                .isZero();
        var folder = new ClusterFolder(files);
        install(folder.config(2).credentials(), files);
        Files.writeString(
                folder.nodeFile(1),
                "https: {certificate_file: public.pem, key_file: public.key}\n",
                StandardOpenOption.APPEND);
        for (int node = 1; node <= 3; node++) {
            Files.writeString(
                    root.resolve("hosts"),
                    "127.0.0.1%d node-%d%s\n".formatted(node, node, PEERS),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND);
        }
        List<Process> pods = List.of(startPod(1), startPod(2), startPod(3));
        startNginx();
        var address = URI.create("https://127.0.0.1:" + (basePort + 9));
        try (var client = new HarborClient(
                List.of(address),
                Files.readString(folder.adminToken()).strip(),
                HarborClient.trusting(folder.authorityCertificate()))) {
            eventually(() -> call(client, "mmsi:240000001"));
            assertThat(new String(client.get("/v1/ogc"), UTF_8))
                    .contains(address + "/v1/ogc")
                    .doesNotContain(PEERS);
            assertThat(pods.getFirst().info().arguments().orElseThrow()).contains("-Xmx2457m");
            assertThat(root.resolve("node-1/node-1.pid")).exists();

            eventually(() -> holderOfCertificateAt("127.0.0.21", folder) == 2);
            install(folder.config(3).credentials(), files);
            eventually(() -> holderOfCertificateAt("127.0.0.21", folder) == 3);

            pods.get(1).destroyForcibly().waitFor();
            eventually(() -> call(client, "mmsi:240000002"));
            for (int reload = 0; reload < 6; reload++) {
                assertThat(new String(client.get("/v1/alerts"), UTF_8)).contains("240000001", "240000002");
            }
        }
        assertThat(folder.config(folder.add(new ClusterFolder.Host("node-4" + PEERS, "main"), 0))
                        .listen()
                        .http()
                        .port())
                .isEqualTo(basePort + 1);
    }

    @Test
    void theHeapGoesByTheQuotaOfCoresAndNotByTheMachines() throws Exception {
        Files.writeString(Files.createDirectories(root.resolve("jdk/bin")).resolve("java"), "#!/bin/sh\necho \"$@\"\n");
        Files.writeString(root.resolve("jdk/release"), "JAVA_VERSION=\"25\"\n");
        Files.writeString(root.resolve("node.yaml"), "url: https://north:8401\n");

        assertThat(optionsFor(64, "600000")).isEqualTo(optionsFor(6, "max")).isNotEqualTo(optionsFor(64, "max"));
    }

    private String optionsFor(int cores, String quota) throws IOException {
        String script = """
                chmod +x jdk/bin/java; echo 'MemTotal: 268435456 kB' >meminfo; mount --bind meminfo /proc/meminfo
                mount -t tmpfs none /sys/fs/cgroup; echo %s 100000 >/sys/fs/cgroup/cpu.max
                HARBOR_WATCH_JAVA_OPTS= OMP_NUM_THREADS=%d JAVA_HOME=$PWD/jdk exec ./run node node.yaml""".formatted(quota, cores);
        return new String(inNamespace(script).start().getInputStream().readAllBytes(), UTF_8);
    }

    @Test
    void nginxPassesOverANodeThatIsCutOff() throws Exception {
        startNginxBefore("", node -> node == 2 ? "return 503;" : "return 200;");

        for (String path : List.of("/v1/calls", "/v1/alerts/7")) {
            assertThat(statusesOf("POST", path)).containsOnly(200);
        }
        assertThat(statusesOf("GET", "/v1/tokens")).containsOnly(200);
    }

    @Test
    void nginxRepeatsNoPostOfObservations() throws Exception {
        startNginxBefore("", node -> node == 2 ? "return 503;" : "return 429;");

        assertThat(statusesOf("POST", "/v1/observations")).containsOnly(429, 503);
    }

    @Test
    void nginxStillPassesCallsWhenEveryNodeRefusesSomeRead() throws Exception {
        startNginxBefore("", _ -> "location /v1/tracks { return 503; } location / { return 200; }");

        assertThat(statusesOf("GET", "/v1/tracks")).containsOnly(503);
        assertThat(statusesOf("POST", "/v1/calls")).containsOnly(200);
    }

    @Test
    void nginxTriesEveryNodeForACall() throws Exception {
        // Three more nodes, which are dead and come first.
        String dead = "server 127.0.0.31:%1$d; server 127.0.0.32:%1$d; server 127.0.0.33:%1$d;".formatted(basePort + 1);
        startNginxBefore(dead, _ -> "return 200;");

        assertThat(statusesOf("POST", "/v1/calls")).containsOnly(200);
    }

    /** nginx plays the nodes too, with no TLS. */
    private void startNginxBefore(String moreServers, IntFunction<String> replyOfNode) throws Exception {
        String nodes = IntStream.rangeClosed(1, 3)
                .mapToObj(node ->
                        "server { listen 127.0.0.1%d:%d; %s }".formatted(node, basePort + 1, replyOfNode.apply(node)))
                .collect(Collectors.joining());
        startNginx(nodes + "\n"
                + Files.readString(PACKAGING.resolve("nginx.conf"))
                        .replaceAll("server \\w+:840(\\d)", "server 127.0.0.1$1:" + (basePort + 1))
                        .replace("upstream harbor_watch {", "upstream harbor_watch {" + moreServers)
                        .replaceAll("(?m)^ *(proxy_)?ssl_.*", "")
                        .replace("https://", "http://")
                        .replace("listen 443 ssl http2", "listen 127.0.0.1:" + (basePort + 9)));
        // It writes this once it listens. If it has ended, the first request throws.
        while (!Files.exists(root.resolve("nginx.pid")) && processes.getLast().isAlive()) {
            Thread.sleep(10);
        }
    }

    /** Of two requests for each node. */
    private List<Integer> statusesOf(String method, String path) throws Exception {
        var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + (basePort + 9) + path))
                .method(method, HttpRequest.BodyPublishers.ofString("{}"))
                .build();
        var statuses = new ArrayList<Integer>();
        try (var client = HttpClient.newHttpClient()) {
            while (statuses.size() < 6) {
                statuses.add(client.send(request, HttpResponse.BodyHandlers.discarding())
                        .statusCode());
            }
        }
        return statuses;
    }

    /** With the image's user, and the StatefulSet's arguments and limits. It can write only on its volume and in /dev/shm. */
    private Process startPod(int node) throws IOException {
        JsonNode container;
        try (var documents = YAMLMapper.shared()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(PACKAGING.resolve("statefulset.yaml"))) {
            container = documents.next().requiredAt("/spec/template/spec/containers/0");
        }
        String arguments = container
                .required("args")
                .valueStream()
                .map(one -> one.asString().replace("$(POD)", "node-" + node).replaceFirst("^/", root + "/"))
                .collect(Collectors.joining(" "))
                // The pods share one network, so all of a pod's addresses are stood for by one that is not its name's.
                .replace("0.0.0.0", "127.0.0.2" + node);
        String user = Files.readString(PACKAGING.resolve("Containerfile")).replaceFirst("(?s).*\nUSER (\\d+).*", "$1");
        long bytes = Long.parseLong(container
                        .requiredAt("/resources/limits/memory")
                        .asString()
                        .replace("Gi", ""))
                << 30;
        String script = """
                mkdir -p node-%1$d var/lib/harbor-watch; mount --bind node-%1$d var/lib/harbor-watch; mount --bind hosts /etc/hosts
                for place in $(findmnt -rno TARGET | grep -Ev '^/(proc|sys|dev)|/var/lib/harbor-watch$'); do
                    mount -o remount,bind,ro "$place" 2>/dev/null || true
                done
                mount -t tmpfs none /dev/shm; mount -t tmpfs none /sys/fs/cgroup; echo %2$d >/sys/fs/cgroup/memory.max
                test ! -w /tmp -a ! -w etc/harbor-watch -a ! -w lib
                HARBOR_WATCH_JAVA_OPTS= exec unshare --map-user=%3$s --map-group=%3$s ./run %4$s""".formatted(node, bytes, user, arguments);
        return start(script, "pod-" + node);
    }

    private void startNginx() throws IOException {
        String site = Files.readString(PACKAGING.resolve("nginx.conf"))
                .replaceAll("server \\w+:840(\\d)", "server 127.0.0.2$1:" + (basePort + 1))
                // As a proxy does that names the client's host only in X-Forwarded-Host.
                .replace("proxy_set_header Host $http_host;", "")
                .replace("listen 443", "listen 127.0.0.1:" + (basePort + 9))
                .replace("/etc/harbor-watch", root + "/etc/harbor-watch");
        startNginx(site);
    }

    private void startNginx(String site) throws IOException {
        String scratch = List.of("client_body", "proxy", "fastcgi", "uwsgi", "scgi").stream()
                .map(use -> "%s_temp_path %s/%s;".formatted(use, root, use))
                .collect(Collectors.joining());
        Files.writeString(
                root.resolve("nginx.conf"),
                "user root; daemon off; master_process off; pid nginx.pid; events {} http { access_log off; %s\n%s }"
                        .formatted(scratch, site));
        var _ = start("PATH=$PATH:/usr/sbin exec nginx -e stderr -p $PWD -c nginx.conf", "nginx");
    }

    private Process start(String script, String name) throws IOException {
        processes.add(inNamespace(script)
                .redirectOutput(root.resolve(name + ".log").toFile())
                .start());
        return processes.getLast();
    }

    private ProcessBuilder inNamespace(String script) {
        return new ProcessBuilder("unshare", "-rm", "sh", "-ec", script)
                .directory(root.toFile())
                .redirectErrorStream(true);
    }

    private static void install(Credentials issued, Path files) throws IOException {
        Files.writeString(files.resolve("public.pem"), Pem.of(issued.certificate()));
        Files.writeString(files.resolve("public.key"), Pem.of(issued.key()));
    }

    private int holderOfCertificateAt(String host, ClusterFolder folder) throws IOException {
        try (var socket = (SSLSocket) HarborClient.trusting(folder.authorityCertificate())
                .getSocketFactory()
                .createSocket(host, basePort + 1)) {
            return Credentials.nodeOf((X509Certificate) socket.getSession().getPeerCertificates()[0]);
        }
    }

    private static boolean call(HarborClient client, String identity) throws IOException {
        String call =
                "{\"calls\":[{\"sensor\":\"dsc\",\"emergency\":\"distress\",\"identity\":\"%s\"}]}".formatted(identity);
        return new String(client.post("/v1/calls", call.getBytes(UTF_8)), UTF_8).contains("listed");
    }

    private void eventually(Callable<Boolean> holds) throws Exception {
        for (long untilMs = System.currentTimeMillis() + 180_000; ; Thread.sleep(200)) {
            try {
                if (holds.call()) {
                    return;
                }
            } catch (IOException notYet) {
                // A pod may still be starting.
            }
            if (System.currentTimeMillis() > untilMs
                    || processes.stream().filter(Process::isAlive).count() < 3) {
                throw new AssertionError(
                        Files.readString(root.resolve("pod-1.log")) + Files.readString(root.resolve("nginx.log")));
            }
        }
    }
}
