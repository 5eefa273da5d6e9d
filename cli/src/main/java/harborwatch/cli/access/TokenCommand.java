package harborwatch.cli.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.cli.UserError;
import harborwatch.cli.backup.BackedUpTokens;
import harborwatch.client.HarborClient;
import harborwatch.services.access.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(
        name = "token",
        description = "Issues, lists, revokes and restores tokens on a running cluster.",
        footer = {
            "",
            "Examples:",
            "  harbor-watch token issue officer 'Night shift' --expires 90d --data DIR",
            "  harbor-watch token issue sensor North --sensor 'radar-n*' --data DIR",
            "  harbor-watch token revoke 3f9a0c41d2e7 --data DIR"
        })
final class TokenCommand {
    private static final String PATH = "/v1/tokens";
    private static final String ROW = "%-12s  %-10s  %-20s  %-20s  %-24s  %s%n";
    private static final int MAY_STILL_WORK = 3;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Command(description = "Prints a new token. It cannot be shown again.")
    void issue(
            @Parameters(paramLabel = "ROLE", description = "sensor, partner, officer, supervisor, backup or admin.")
                    Role role,
            @Parameters(paramLabel = "NAME", description = "Who holds it.") String name,
            @Option(
                            names = "--sensor",
                            paramLabel = "SENSOR",
                            description = "A name that a sensor token writes under, or a prefix that ends in *."
                                    + " May be repeated. Default: NAME.")
                    @Nullable
                    List<String> sensors,
            @Option(
                            names = "--expires",
                            paramLabel = "AFTER",
                            description = "How long it works, as in 30m, 12h or 90d. Default: until it is revoked.")
                    @Nullable
                    String expires,
            @Option(names = "--area", paramLabel = "W,S,E,N", description = "What a partner may see.") @Nullable
                    String area,
            @Mixin ClientOptions cluster)
            throws IOException, InterruptedException {
        List<String> names = Objects.requireNonNullElse(sensors, role == Role.SENSOR ? List.of(name) : List.of());
        var fields = new HashMap<String, Object>(Map.of("role", role.label(), "name", name, "sensors", names));
        if (expires != null) {
            fields.put("expires_in_s", lifetime(expires).toSeconds());
        }
        if (area != null) {
            fields.put("area", area);
        }
        byte[] request = JsonMapper.shared().writeValueAsBytes(fields);
        try (HarborClient client = cluster.reach()) {
            JsonNode issued = JsonMapper.shared().readTree(client.post(PATH, request));
            spec.commandLine().getErr().println("Issued " + describe(issued) + ".");
            spec.commandLine().getOut().println(issued.path("token").asString());
        }
    }

    @Command(description = "Lists the tokens that have not been revoked.")
    void list(@Mixin ClientOptions cluster) throws IOException, InterruptedException {
        try (HarborClient client = cluster.reach()) {
            JsonNode tokens = JsonMapper.shared().readTree(client.get(PATH)).path("tokens");
            PrintWriter out = spec.commandLine()
                    .getOut()
                    .printf(ROW, "ID", "ROLE", "ISSUED", "EXPIRES", "NAME", "SENSORS OR AREA");
            for (JsonNode token : tokens) {
                out.printf(
                        ROW,
                        token.path("id").asString(),
                        token.path("role").asString(),
                        time(token.path("issued_at")),
                        token.path("expires_at").asLong(Long.MAX_VALUE) <= System.currentTimeMillis()
                                ? "EXPIRED"
                                : time(token.path("expires_at")),
                        token.path("name").asString(),
                        token.path("area").asString("")
                                + token.path("sensors")
                                        .valueStream()
                                        .map(JsonNode::asString)
                                        .collect(Collectors.joining(" ")));
            }
        }
    }

    @Command(
            description = "Revokes a token on all nodes, and cuts its open streams.",
            footer = {"", "Exits with 3 if the token is revoked, but may still work on nodes that have not heard of it."
            })
    int revoke(
            @Parameters(paramLabel = "ID", description = "As `token list` shows it.") String id,
            @Mixin ClientOptions cluster)
            throws IOException, InterruptedException {
        try (HarborClient client = cluster.reach()) {
            JsonNode revoked = JsonMapper.shared().readTree(client.delete(PATH + "/" + URLEncoder.encode(id, UTF_8)));
            spec.commandLine().getOut().println("Revoked " + describe(revoked) + ".");
            return reportUnconfirmed(revoked, spec.commandLine().getErr());
        }
    }

    @Command(
            description = "Lets named tokens of a backup in, after `restore`.",
            footer = {
                "",
                "A backup does not know what was revoked after it was made, so name only what must still work."
            })
    void restore(
            @Parameters(paramLabel = "FOLDER", description = "What `backup` wrote.") Path folder,
            @Option(
                            names = "--only",
                            paramLabel = "ID",
                            split = ",",
                            description = "The tokens to let in. May be repeated.")
                    @Nullable
                    List<String> only,
            @Option(names = "--list", description = "List the tokens with their ids, and let none in.")
                    boolean onlyList,
            @Mixin ClientOptions cluster)
            throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        BackedUpTokens all = BackedUpTokens.in(folder, out::println);
        BackedUpTokens tokens = only == null ? all : all.only(only);
        if (onlyList) {
            tokens.grants()
                    .forEach(grant -> out.printf(
                            "%-12s  %-10s  %s%n", grant.id(), grant.role().label(), grant.name()));
            return;
        }
        if (only == null) {
            throw new UserError("none was restored, since any may have been revoked after the backup."
                    + " See them with --list, and name those that must work with --only ID,ID");
        }
        try (HarborClient client = cluster.reach()) {
            tokens.letInto(client);
        }
        out.printf(
                "Restored %,d tokens. Any that has expired, or was revoked here, stays so.%n",
                tokens.grants().size());
    }

    /** Gives the exit status. A node of an earlier version names no nodes. */
    static int reportUnconfirmed(JsonNode revoked, PrintWriter err) {
        String nodes = revoked.path("unconfirmed_nodes")
                .valueStream()
                .map(node -> "node " + node.asInt())
                .collect(Collectors.joining(", "));
        if (revoked.path("may_still_work").asBoolean(false)) {
            err.println(
                    "Not confirmed by " + nodes + ". THE TOKEN MAY STILL WORK THERE until they hear from the others."
                            + " Restore their links, or stop them.");
            return MAY_STILL_WORK;
        }
        if (!nodes.isEmpty()) {
            err.println("Not confirmed by " + nodes
                    + ". Such a node is down or cut off, and hears of this before it serves again.");
        }
        return 0;
    }

    private static Duration lifetime(String text) {
        if (!text.matches("[1-9]\\d{0,8}[smhd]")) {
            throw new UserError("--expires takes a number and s, m, h or d, as in 90d");
        }
        return Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
    }

    private static String time(JsonNode millis) {
        return millis.isNumber() ? Instant.ofEpochSecond(millis.asLong() / 1000).toString() : "-";
    }

    private static String describe(JsonNode token) {
        return "the %s token %s of %s"
                .formatted(
                        token.path("role").asString(),
                        token.path("id").asString(),
                        token.path("name").asString());
    }
}
