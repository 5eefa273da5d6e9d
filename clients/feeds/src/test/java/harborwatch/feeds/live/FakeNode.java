package harborwatch.feeds.live;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import harborwatch.model.ByteReader;
import harborwatch.model.DistressLane;
import harborwatch.model.ObservationCodec;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Saves observations by id, as a cluster does. Tests tell reports apart by their latitudes. */
final class FakeNode implements AutoCloseable {
    final Map<String, Integer> latitudeById = new ConcurrentHashMap<>();
    final Map<Integer, Long> timeByLatitude = new ConcurrentHashMap<>();
    final List<Integer> latitudesInDistress = new CopyOnWriteArrayList<>();
    final List<String> callBodies = new CopyOnWriteArrayList<>();
    final List<String> nameBodies = new CopyOnWriteArrayList<>();

    /** With 503, rows are saved but the sender is not told. */
    volatile int status = 200;

    /** For the next calls. Then they are listed. */
    final Queue<String> outcomes = new ConcurrentLinkedQueue<>();

    volatile Predicate<String> hasNoRoomFor = _ -> false;
    volatile int whoamiStatus = 200;

    /** It leaves the posts of calls that pass this test without an answer. */
    volatile Predicate<String> ignoresCalls = _ -> false;

    volatile IntFunction<Verdict> verdictByLatitude = _ -> Verdict.SAVED;

    final List<String> lateBodies = new CopyOnWriteArrayList<>();
    final Queue<String> cotEvents = new ConcurrentLinkedQueue<>();
    volatile Predicate<String> takesLate = _ -> true;
    volatile Predicate<String> isOfDeadShard = _ -> false;

    private final HttpServer server;

    FakeNode() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/v1/observations", this::observations);
        server.createContext("/v1/names", exchange -> {
            nameBodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            reply(exchange, 200, "{}");
        });
        server.createContext("/v1/late-positions", exchange -> {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            List<String> lines = body.lines().toList();
            List<Integer> again = IntStream.rangeClosed(1, lines.size())
                    .filter(line -> isOfDeadShard.test(lines.get(line - 1)))
                    .boxed()
                    .toList();
            boolean isPartial = "partial=true".equals(exchange.getRequestURI().getQuery());
            int answer = takesLate.test(body) && (isPartial || again.isEmpty()) ? 200 : 503;
            if (answer == 200 && again.size() < lines.size()) {
                lateBodies.add(
                        lines.stream().filter(isOfDeadShard.negate()).collect(Collectors.joining("\n", "", "\n")));
            }
            reply(exchange, answer, "{\"refused\":[],\"again\":" + again + "}");
        });
        server.createContext("/v1/calls", exchange -> {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            callBodies.add(body);
            if (ignoresCalls.test(body)) {
                return;
            }
            List<String> answers = callsIn(body)
                    .map(call -> hasNoRoomFor.test(call.toString())
                            ? "full"
                            : Objects.requireNonNullElse(outcomes.poll(), "listed"))
                    .toList();
            boolean isFull = answers.stream().allMatch("full"::equals);
            reply(exchange, isFull ? 429 : status, JsonMapper.shared().writeValueAsString(Map.of("outcomes", answers)));
        });
        server.createContext(
                "/v1/whoami",
                exchange -> reply(exchange, whoamiStatus, "{\"now\":" + System.currentTimeMillis() + "}"));
        server.createContext(
                "/v1/cot", exchange -> reply(exchange, 200, Objects.requireNonNullElse(cotEvents.poll(), "")));
        // A sender asks this of a node that is slow to answer, and without it would send again.
        server.createContext("/readyz", exchange -> reply(exchange, status, "{}"));
        server.start();
    }

    List<JsonNode> calls() {
        return callBodies.stream().flatMap(FakeNode::callsIn).toList();
    }

    private static Stream<JsonNode> callsIn(String body) {
        return JsonMapper.shared().readTree(body).required("calls").valueStream();
    }

    URI address() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void observations(HttpExchange exchange) throws IOException {
        Observations rows =
                ObservationCodec.read(new ByteReader(exchange.getRequestBody().readAllBytes()));
        int answer = status;
        List<String> refused = new ArrayList<>();
        for (int row = 0; row < rows.size(); row++) {
            Verdict verdict = verdictByLatitude.apply(rows.latE7[row]);
            if (verdict == Verdict.SAVED) {
                String id = rows.sensor[row] + "/" + rows.seq[row];
                if (DistressLane.isDistress(rows, row) && !latitudeById.containsKey(id)) {
                    latitudesInDistress.add(rows.latE7[row]);
                }
                timeByLatitude.put(rows.latE7[row], rows.time[row]);
                latitudeById.put(id, rows.latE7[row]);
            } else {
                refused.add("{\"line\":%d,\"reason\":\"%s\",\"detail\":\"why\"}".formatted(row + 1, verdict.label()));
            }
        }
        reply(exchange, answer, "{\"saved\":" + (rows.size() - refused.size()) + ",\"refused\":" + refused + "}");
    }

    private static void reply(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.getResponseHeaders().add("X-Content-Type-Options", "nosniff");
            exchange.getResponseHeaders().add("Cache-Control", "no-store");
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write((status == 200 ? body : "{\"error\":\"no\"}").getBytes(UTF_8));
        }
    }
}
