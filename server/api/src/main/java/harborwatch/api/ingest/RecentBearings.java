package harborwatch.api.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Degrees;
import harborwatch.model.Identity;
import harborwatch.model.ObservationCodec;
import harborwatch.model.Observations;
import harborwatch.model.UntrackedReport;
import harborwatch.services.Json;
import harborwatch.stream.cluster.Peers;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@code /v1/bearings}: those that were saved in the last two minutes, for screens. The node that took one tells the others, at
 * once and at its best effort. A node that is read asks the others for what it has missed. All of them are among the stored observations. Thread-safe.
 */
public final class RecentBearings implements Endpoints, IngestEndpoints.Bearings {
    private static final String CHANNEL = "bearings";
    private static final String ASK = "recent-bearings";
    private static final long ASK_EVERY_MS = 1_000;
    private static final long PATIENCE_MS = 500;

    /** While a node is read, one other at a time will do. After a longer rest, as after a start, it asks them all. */
    private static final long ASK_ALL_AFTER_MS = 10_000;

    private static final long KEPT_MS = 120_000;
    private static final int MOST_OF_A_SENSOR = 16;
    private static final int MOST_SENSORS = 500;

    record Bearing(
            String sensor,
            long seq,
            long time,
            double lat,
            double lon,
            float bearingDeg,
            @Nullable Float errDeg,
            @Nullable String identity) {
        static Bearing of(Observations rows, int row) {
            return new Bearing(
                    rows.sensor[row],
                    rows.seq[row],
                    rows.time[row],
                    Degrees.fromE7(rows.latE7[row]),
                    Degrees.fromE7(rows.lonE7[row]),
                    UntrackedReport.bearingDeg(rows, row),
                    Float.isNaN(UntrackedReport.errDeg(rows, row)) ? null : UntrackedReport.errDeg(rows, row),
                    Identity.text(rows.identity[row], rows.identityText[row]));
        }
    }

    /** What one node answers another. */
    record Known(List<Bearing> bearings, long droppedUntil) {}

    private static final Comparator<Bearing> NEWEST_FIRST = Comparator.comparingLong(Bearing::time)
            .thenComparingLong(Bearing::seq)
            .reversed();

    private final Peers peers;
    private final Supplier<List<Integer>> nodeIds;
    private final InstantSource clock;
    private final AtomicLong droppedUntil = new AtomicLong();
    private final Map<String, List<Bearing>> bySensor = CacheBuilder.newBuilder()
            .concurrencyLevel(1) // Each segment would evict at its own share of the limit.
            .maximumSize(MOST_SENSORS)
            .<String, List<Bearing>>removalListener(gone -> {
                if (gone.wasEvicted()) {
                    noteDropped(Objects.requireNonNull(gone.getValue()).getFirst());
                }
            })
            .build()
            .asMap();

    private CompletableFuture<Void> asking = CompletableFuture.allOf();
    private long askedMs;
    private int turn;

    public RecentBearings(Peers peers, Supplier<List<Integer>> nodeIds, InstantSource clock) {
        this.peers = peers;
        this.nodeIds = nodeIds;
        this.clock = clock;
    }

    @Override
    public void addTo(Routes routes) {
        peers.listen(CHANNEL, (_, message) -> keep(ObservationCodec.read(new ByteReader(message))));
        peers.respond(
                ASK,
                (_, _) -> CompletableFuture.supplyAsync(
                        () -> ByteBuffer.wrap(Json.MAPPER.writeValueAsBytes(new Known(recent(), droppedUntil.get())))));
        routes.get(
                "/v1/bearings",
                Access.READ,
                request -> Replies.when(
                        request,
                        catchUp(),
                        _ -> Replies.json(
                                request,
                                hasMore()
                                        ? Map.of("bearings", recent(), "more", true)
                                        : Map.of("bearings", recent()))));
    }

    /** Readers who overlap share one round. A node that does not answer is passed over. */
    private synchronized CompletableFuture<Void> catchUp() {
        long restedMs = Math.abs(clock.millis() - askedMs);
        List<Integer> others =
                nodeIds.get().stream().filter(node -> node != peers.self()).toList();
        if (asking.isDone() && restedMs >= ASK_EVERY_MS && !others.isEmpty()) {
            askedMs = clock.millis();
            turn = (turn + 1) % others.size();
            asking = CompletableFuture.allOf((restedMs >= ASK_ALL_AFTER_MS ? others : others.subList(turn, turn + 1))
                    .stream().map(this::ask).toArray(CompletableFuture[]::new));
        }
        return asking;
    }

    private CompletableFuture<Void> ask(int node) {
        return peers.request(node, ASK, ByteBuffer.allocate(0), PATIENCE_MS)
                .thenAcceptAsync(reply -> {
                    Known known = Json.MAPPER.readValue(
                            UTF_8.decode(reply.duplicate()).toString(), Known.class);
                    droppedUntil.accumulateAndGet(known.droppedUntil, Math::max);
                    keep(known.bearings.stream());
                })
                .exceptionally(_ -> null);
    }

    @Override
    public void onSaved(Observations bearings) {
        keep(bearings);
        byte[] message = ByteWriter.bytesOf(out -> ObservationCodec.write(out, bearings));
        nodeIds.get().stream()
                .filter(node -> node != peers.self())
                .forEach(node -> peers.send(node, CHANNEL, ByteBuffer.wrap(message)));
    }

    private void keep(Observations rows) {
        keep(IntStream.range(0, rows.size()).mapToObj(row -> Bearing.of(rows, row)));
    }

    private void keep(Stream<Bearing> some) {
        some.collect(Collectors.groupingBy(Bearing::sensor))
                .forEach((sensor, more) -> bySensor.compute(
                        sensor,
                        (_, known) ->
                                newestOf(Stream.concat(known == null ? Stream.of() : known.stream(), more.stream()))));
    }

    private List<Bearing> newestOf(Stream<Bearing> some) {
        List<Bearing> newest = some.distinct().collect(Comparators.least(MOST_OF_A_SENSOR + 1, NEWEST_FIRST));
        newest.stream().skip(MOST_OF_A_SENSOR).forEach(this::noteDropped);
        return newest.stream().limit(MOST_OF_A_SENSOR).toList();
    }

    private void noteDropped(Bearing bearing) {
        droppedUntil.accumulateAndGet(bearing.time, Math::max);
    }

    /** Whether some of the last two minutes had no room. */
    public boolean hasMore() {
        return droppedUntil.get() >= clock.millis() - KEPT_MS;
    }

    public List<Bearing> recent() {
        long oldestMs = clock.millis() - KEPT_MS;
        return bySensor.values().stream()
                .flatMap(List::stream)
                .filter(bearing -> bearing.time >= oldestMs)
                .sorted(NEWEST_FIRST)
                .toList();
    }
}
