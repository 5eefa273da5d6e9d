package harborwatch.peer.kafka;

import static java.util.stream.Collectors.joining;

import harborwatch.checker.run.Subject;
import harborwatch.peer.Contender;
import harborwatch.peer.Processes;
import harborwatch.peer.streams.TrackingApp;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;

/**
 * Three machines, each with a broker that is also a controller, and a Streams instance. As in Harbor Watch, the
 * machines talk to each other over mutual TLS, and clients on loopback use none.
 */
public final class KafkaPeer implements Contender {
    private static final int CLIENT_PORTS = 0;
    private static final int MACHINE_PORTS = 100;
    private static final int CONTROLLER_PORTS = 200;
    private static final Path JAVA_BIN = Path.of(System.getProperty("java.home"), "bin");
    private static final List<String> JVM_OPTIONS = List.of(
            "-Xms2g",
            "-Xmx3g",
            "-XX:+UseG1GC",
            "-XX:MaxGCPauseMillis=20",
            "-XX:G1HeapRegionSize=16m",
            "-XX:+UseCompactObjectHeaders",
            "-XX:+PerfDisableSharedMem",
            "-Dorg.slf4j.simpleLogger.showDateTime=true");

    private final Tuning tuning;

    public KafkaPeer(Tuning tuning) {
        this.tuning = tuning;
    }

    @Override
    public Subject start(Processes processes) throws IOException, InterruptedException {
        Map<String, String> tls = makeKey(processes);
        String clusterId = Uuid.randomUuid().toString();
        for (int machine = 1; machine <= MACHINES; machine++) {
            String file = save(processes, "broker", machine, brokerSettings(processes, machine), tls);
            processes.runToEnd("format", java("kafka.tools.StorageTool", "format", "-t", clusterId, "-c", file));
            run(processes, "broker", machine, java("kafka.Kafka", file));
        }
        String servers = addresses(machine -> address(processes, CLIENT_PORTS, machine));
        Properties streams = tuning.of("streams");
        createTopics(servers, TrackingApp.cellsOf(streams).foundingShards());
        streams.put("bootstrap.servers", addresses(machine -> address(processes, MACHINE_PORTS, machine)));
        for (int machine = 1; machine <= MACHINES; machine++) {
            streams.put("state.dir", processes.folder() + "/streams-" + machine);
            String file = save(processes, "streams", machine, streams, tls);
            run(processes, "streams", machine, java(TrackingApp.class.getName(), file));
        }
        Properties client = tuning.of("client");
        client.put("bootstrap.servers", servers);
        return new KafkaClients(client, TrackingApp.cellsOf(streams));
    }

    private Properties brokerSettings(Processes processes, int machine) throws IOException {
        Properties settings = tuning.of("broker");
        settings.put("node.id", String.valueOf(machine));
        settings.put("log.dirs", processes.folder() + "/broker-" + machine);
        settings.put(
                "listeners",
                "CLIENTS://%s,MACHINES://%s,CONTROLLER://%s"
                        .formatted(
                                address(processes, CLIENT_PORTS, machine),
                                address(processes, MACHINE_PORTS, machine),
                                address(processes, CONTROLLER_PORTS, machine)));
        settings.put(
                "controller.quorum.voters",
                addresses(voter -> voter + "@" + address(processes, CONTROLLER_PORTS, voter)));
        return settings;
    }

    private static Map<String, String> makeKey(Processes processes) throws IOException, InterruptedException {
        String store = processes.folder().resolve("key.p12").toString();
        String password = UUID.randomUUID().toString();
        var keytool = new ArrayList<>(List.of(JAVA_BIN.resolve("keytool").toString(), "-genkeypair", "-keyalg", "EC"));
        keytool.addAll(List.of("-dname", "CN=peer", "-ext", "san=ip:127.0.0.1"));
        keytool.addAll(List.of("-keystore", store, "-storepass", password));
        processes.runToEnd("keytool", keytool);
        return Map.of(
                "ssl.keystore.location", store,
                "ssl.keystore.password", password,
                "ssl.truststore.location", store,
                "ssl.truststore.password", password,
                "ssl.cipher.suites", "TLS_AES_128_GCM_SHA256");
    }

    private static void createTopics(String servers, int partitions) throws IOException, InterruptedException {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
            while (admin.describeCluster().nodes().get().size() < MACHINES) {
                Thread.sleep(200);
            }
            // Input must outlast any backlog: Kafka deletes by age, read or not.
            Map<String, String> kept = Map.of("retention.ms", "-1");
            List<NewTopic> topics = List.of(
                    new NewTopic(TrackingApp.OBSERVATIONS, partitions, (short) MACHINES).configs(kept),
                    new NewTopic(TrackingApp.HANDOFFS, partitions, (short) MACHINES).configs(kept),
                    new NewTopic(TrackingApp.UPDATES, partitions, (short) MACHINES));
            admin.createTopics(topics).all().get();
        } catch (ExecutionException e) {
            throw new IOException("the brokers did not start; see their logs", e);
        }
    }

    private static String save(
            Processes processes, String role, int machine, Properties settings, Map<String, String> tls)
            throws IOException {
        Path file = processes.folder().resolve(role + "-" + machine + ".properties");
        settings.putAll(tls);
        try (Writer out = Files.newBufferedWriter(file)) {
            settings.store(out, null);
        }
        return file.toString();
    }

    private static void run(Processes processes, String role, int machine, List<String> command) throws IOException {
        String name = "node-" + machine + "-" + role;
        long pid = processes.start(name, command).pid();
        Files.writeString(processes.folder().resolve(name + ".pid"), String.valueOf(pid));
    }

    private static List<String> java(String... mainAndArguments) {
        var command = new ArrayList<>(List.of(JAVA_BIN.resolve("java").toString()));
        command.addAll(JVM_OPTIONS);
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        command.addAll(List.of(mainAndArguments));
        return command;
    }

    private static String address(Processes processes, int ports, int machine) {
        return "127.0.0.1:" + (processes.basePort() + ports + machine);
    }

    private static String addresses(IntFunction<String> ofMachine) {
        return IntStream.rangeClosed(1, MACHINES).mapToObj(ofMachine).collect(joining(","));
    }
}
