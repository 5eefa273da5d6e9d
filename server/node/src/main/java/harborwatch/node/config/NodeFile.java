package harborwatch.node.config;

import static harborwatch.node.config.Section.matching;
import static harborwatch.node.config.Section.whole;

import com.google.common.collect.Comparators;
import harborwatch.control.plan.Placer;
import harborwatch.control.topology.Member;
import harborwatch.history.archive.ArchiveSettings;
import harborwatch.history.archive.ObjectStore;
import harborwatch.model.FormatException;
import harborwatch.node.link.Address;
import harborwatch.node.tls.Credentials;
import harborwatch.node.tls.Pem;
import harborwatch.stream.shard.ShardConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/** Reads a node's YAML file. Paths in it are relative to the file. */
public final class NodeFile {
    static final YAMLMapper YAML = YAMLMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(YAMLWriteFeature.MINIMIZE_QUOTES, YAMLWriteFeature.ALWAYS_QUOTE_NUMBERS_AS_STRINGS)
            .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
            .build();

    static final String ZONE = "[\\w.-]{1,64}";

    private static final int MAX_NODE_ID = 100_000;
    /** Set by whoever starts several nodes on few cores. A node cannot tell whether the cores that it sees are its own. */
    public static final String CROWDED_PROPERTY = "harborwatch.crowded";

    private static final int CROWDED_TICK_MS = 100;
    private static final int DEFAULT_CELL_LEVEL = 9;
    private static final int DEFAULT_REBUILD_AFTER_S = 300;
    private static final int DEFAULT_HISTORY_HOURS = 7 * 24;
    private static final int DEFAULT_HISTORY_GIB = 20;
    private static final int DEFAULT_OBSERVATION_DAYS = 30;
    private static final int DEFAULT_TRAIL_DAYS = 365;

    /** What a node's file refers to outside itself. */
    record Machine(UnaryOperator<Path> checked, Map<String, String> environment) {
        /** The operator's has neither the nodes' files nor the archive's keys, and uses none of them. */
        static final Machine ELSEWHERE = new Machine(
                UnaryOperator.identity(), Map.of("AWS_ACCESS_KEY_ID", "unused", "AWS_SECRET_ACCESS_KEY", "unused"));
    }

    private NodeFile() {}

    /** Throws {@link FormatException}, naming the file and the key, if anything in it is wrong. */
    public static NodeConfig read(Path file) throws IOException {
        return read(file, file.toAbsolutePath().resolveSibling("."));
    }

    /** The paths of what the node writes are relative to {@code state}. */
    public static NodeConfig read(Path file, Path state) throws IOException {
        return read(file, state, new Machine(NodeFile::readable, System.getenv()));
    }

    static NodeConfig read(Path file, Path state, Machine machine) throws IOException {
        try {
            return parse(tree(file), file, state, machine);
        } catch (FormatException e) {
            throw new FormatException(file + ": " + e.getMessage());
        }
    }

    static JsonNode tree(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw new FormatException("is a folder; name a node's file, such as " + file.resolve("node-1.yaml"));
        }
        try {
            return YAML.readTree(Files.readAllBytes(file));
        } catch (JacksonException e) {
            // The parser's own message quotes the text, which may be the key.
            String line = e.getLocation() == null
                    ? ""
                    : " near line " + e.getLocation().getLineNr();
            throw new FormatException("is not valid YAML" + line + ": "
                    + e.getOriginalMessage().lines().findFirst().orElse(""));
        }
    }

    static NodeConfig parse(JsonNode tree, Path file, Path state, Machine machine) {
        Function<String, Path> written =
                text -> state.toAbsolutePath().resolve(text).normalize();
        Function<String, Path> path =
                text -> file.toAbsolutePath().resolveSibling(text).normalize();
        // Files of releases up to 0.13.0 may have "spare_shards_per_node", which is no longer used.
        var top = new Section(
                tree,
                "",
                "id data pid_file listen nodes founders replaces cell_level shards_per_node copies tick_ms"
                        + " spare_shards_per_node serve_in_minority rebuild_after_s history_hours history_gib archive"
                        + " archive_observation_days archive_trail_days map exercise https admin_token_sha256 tls");
        int id = top.required("id", whole(1, MAX_NODE_ID));
        int founders = top.required("founders", whole(1, MAX_NODE_ID));
        // Files of releases up to 0.5.0 have a "log" address here and for each node, which is no longer used.
        Section listen = top.section("listen", "http peers log");
        Path data = top.required("data", written);
        Optional<NodeConfig.Https> https =
                https(top.section("https", "certificate_file key_file"), path.andThen(machine.checked));
        return new NodeConfig(
                id,
                data,
                top.required("pid_file", written),
                written.apply(file.getFileName() + ".founded"),
                new NodeConfig.Listen(
                        listen.required("http", Address::parse), listen.required("peers", Address::parse)),
                nodes(top, id, founders).stream()
                        .map(node -> node.id() == id && https.isPresent() ? overTls(node) : node)
                        .toList(),
                founders,
                top.optional("replaces", whole(1, MAX_NODE_ID)).orElse(0),
                flag(top, "serve_in_minority"),
                tuning(top),
                archive(top, machine),
                chart(
                        top.section("map", "geojson tiles attribution"),
                        path.andThen(machine.checked),
                        flag(top, "exercise")),
                top.required("admin_token_sha256", matching("[0-9a-f]{64}", "64 hexadecimal digits")),
                credentials(top.section("tls", "authority certificate key"), id),
                https);
    }

    private static boolean flag(Section top, String key) {
        return top.optional(key, matching("true|false", "true or false").andThen(Boolean::valueOf))
                .orElse(false);
    }

    /** A node with the operator's certificate serves only TLS, on loopback too. */
    private static Member overTls(Member node) {
        return new Member(node.id(), node.zone(), node.url().replaceFirst("^http:", "https:"), node.peers());
    }

    private static List<Member> nodes(Section top, int self, int founders) {
        Function<String, String> address = text -> Address.parse(text).toString();
        List<Member> nodes = top.sections("nodes", "id zone url peers log").stream()
                .map(node -> new Member(
                        node.required("id", whole(1, MAX_NODE_ID)),
                        node.required("zone", matching(ZONE, "a short word")),
                        node.required("url", matching("https?://[^/\\s]+", "like https://host:port")),
                        node.required("peers", address)))
                .sorted(Comparator.comparingInt(Member::id))
                .toList();
        List<Integer> ids = nodes.stream().map(Member::id).toList();
        if (ids.stream().distinct().count() < ids.size()) {
            throw top.error("nodes", "lists a node twice");
        }
        (self <= founders ? IntStream.rangeClosed(1, founders) : IntStream.of(self))
                .filter(id -> !ids.contains(id))
                .forEach(id -> {
                    throw top.error("nodes", "has no entry for node " + id);
                });
        return nodes;
    }

    private static NodeConfig.Tuning tuning(Section top) {
        return new NodeConfig.Tuning(
                top.optional("cell_level", whole(4, 16)).orElse(DEFAULT_CELL_LEVEL),
                top.optional("shards_per_node", whole(1, 16)),
                top.optional("copies", matching("[35]", "3 or 5").andThen(Integer::valueOf))
                        .orElse(Placer.Policy.DEFAULT_MOST_COPIES),
                top.optional("tick_ms", whole(1, 200)).orElse(usualTickMs()),
                Duration.ofSeconds(
                        top.optional("rebuild_after_s", whole(5, 604_800)).orElse(DEFAULT_REBUILD_AFTER_S)),
                Duration.ofHours(top.optional("history_hours", whole(1, 87_600)).orElse(DEFAULT_HISTORY_HOURS)),
                (long) top.optional("history_gib", whole(1, 1_000_000)).orElse(DEFAULT_HISTORY_GIB) << 30);
    }

    private static Optional<ArchiveSettings> archive(Section top, Machine machine) {
        int observationDays =
                top.optional("archive_observation_days", whole(1, 36_500)).orElse(DEFAULT_OBSERVATION_DAYS);
        int trailDays = top.optional("archive_trail_days", whole(1, 36_500)).orElse(DEFAULT_TRAIL_DAYS);
        // Adding an archive must not shorten what the operator has told the nodes to keep.
        Duration least =
                Duration.ofHours(top.optional("history_hours", whole(1, 87_600)).orElse(0));
        return top.optional(
                "archive",
                url -> new ArchiveSettings(
                        url,
                        ObjectStore.at(url, machine.environment),
                        Comparators.max(least, Duration.ofDays(observationDays)),
                        Comparators.max(least, Duration.ofDays(trailDays))));
    }

    /** At the usual tick, the fixed cost of commits alone would take most of a crowded node's time. */
    private static int usualTickMs() {
        return Boolean.getBoolean(CROWDED_PROPERTY) ? CROWDED_TICK_MS : (int) ShardConfig.DEFAULT_TICK_MS;
    }

    private static NodeConfig.Chart chart(Section map, Function<String, Path> file, boolean isExercise) {
        return new NodeConfig.Chart(
                map.optional("geojson", file),
                map.optional("tiles", matching("https?://[\\w.:-]+/\\S*", "like https://host/{z}/{x}/{y}.png")),
                map.optional("attribution", Function.identity()),
                isExercise);
    }

    private static Credentials credentials(Section tls, int id) {
        var credentials = new Credentials(
                tls.required("key", Pem::key),
                tls.required("certificate", Pem::certificate),
                tls.required("authority", Pem::certificate));
        int holder = Credentials.nodeOf(credentials.certificate());
        if (holder != id) {
            throw tls.error("certificate", "is node " + holder + "'s, but id is " + id);
        }
        return credentials;
    }

    private static Optional<NodeConfig.Https> https(Section https, Function<String, Path> file) {
        return https.optional("certificate_file", file)
                .or(() -> https.optional("key_file", file))
                .map(_ -> new NodeConfig.Https(
                        https.required("certificate_file", file), https.required("key_file", file)));
    }

    private static Path readable(Path file) {
        if (!Files.isReadable(file) || Files.isDirectory(file)) {
            throw new FormatException("cannot read " + file);
        }
        return file;
    }
}
