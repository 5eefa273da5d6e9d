package harborwatch.api.ingest;

import com.google.common.collect.ContiguousSet;
import com.google.common.hash.Hashing;
import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Permits;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.CellMap;
import harborwatch.model.Cells;
import harborwatch.model.Condition;
import harborwatch.model.DistressLane;
import harborwatch.model.Identity;
import harborwatch.model.ObservationFormat;
import harborwatch.model.Observations;
import harborwatch.model.UnknownKeys;
import harborwatch.model.UntrackedReport;
import harborwatch.model.Verdict;
import harborwatch.services.ApiException;
import harborwatch.services.Json;
import harborwatch.services.access.Grant;
import harborwatch.services.sensors.LastKnown;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.gateway.AlertDesk;
import harborwatch.stream.gateway.Outcome;
import io.vertx.ext.web.RoutingContext;
import java.time.InstantSource;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ObjectNode;

/**
 * {@code POST /v1/late-positions}, for satellite AIS and other relays that take minutes. These are stored, and say where a craft
 * was last known to be. They move no track, so the limit on an observation's age stands.
 */
public record LatePositionEndpoint(
        Function<Observations, CompletableFuture<Outcome>> store,
        Function<ObservationQuery, CompletableFuture<ObservationPage>> history,
        Supplier<CellMap> cells,
        LastKnown lastKnown,
        AlertDesk desk,
        Predicate<String> isMuted,
        InstantSource clock)
        implements Endpoints {
    private static final int MOST_BYTES = 1 << 20;
    private static final int SEQ_BITS = 52;
    private static final int POSTS_AT_ONCE = 4;

    /** Distress has permits of its own, so other positions cannot keep it from being heard. */
    private static final int POSTS_WITH_CALLS_AT_ONCE = 128;

    @Override
    public void addTo(Routes routes) {
        var posts = new Permits(POSTS_AT_ONCE);
        var postsWithCalls = new Permits(POSTS_WITH_CALLS_AT_ONCE);
        routes.post("/v1/late-positions", Access.WRITE, MOST_BYTES, request -> {
            boolean isPartial = Params.flag(request, "partial");
            boolean isResent = request.request().headers().contains(ObservationFormat.RESENT_HEADER);
            UnknownKeys unknown = Params.unknownKeys(request);
            Submission lines = new JsonBody(Params.body(request), unknown).read();
            Grant caller = Routes.caller(request);
            long nowMs = clock.millis();
            screen(lines, caller, nowMs);
            CallsInReports calls = callsIn(lines.batch(), caller, nowMs);
            CompletableFuture<Void> heard = calls.isEmpty()
                    ? CompletableFuture.allOf()
                    : holding(postsWithCalls, request, () -> calls.handTo(desk));
            CompletableFuture<ObjectNode> saved =
                    holding(posts, request, () -> save(lines, isPartial, isResent, unknown, nowMs));
            Replies.when(request, saved.thenCombine(heard, (reply, _) -> reply), reply -> Replies.json(request, reply));
        });
    }

    private static <T> CompletableFuture<T> holding(
            Permits permits, RoutingContext request, Supplier<CompletableFuture<T>> work) {
        return CompletableFuture.completedFuture(request)
                .thenApply(permits::acquire)
                .thenCompose(release ->
                        CompletableFuture.allOf().thenCompose(_ -> work.get()).whenComplete((_, _) -> release.run()));
    }

    /** A sender that has not asked for a partial answer would take the lines in {@code again} for saved. */
    private CompletableFuture<ObjectNode> save(
            Submission lines, boolean isPartial, boolean isResent, UnknownKeys unknown, long nowMs) {
        Observations rows = lines.batch();
        CompletableFuture<Set<Integer>> known =
                isResent ? new SavedInTime(history).among(rows) : CompletableFuture.completedFuture(Set.of());
        var undated = new BitSet();
        for (int row = 0; row < rows.size(); row++) {
            rows.seq[row] = seqOf(rows, row);
            // Only distress can be so far ahead. Its true time is unknown, so it cannot be ranked among other
            // positions.
            if (isFuture(rows, row, nowMs)) {
                undated.set(row);
                rows.time[row] = nowMs;
            }
            UntrackedReport.setLate(rows, row, nowMs);
        }
        return known.thenCompose(saved -> storeByShard(rows, saved))
                .exceptionally(_ -> ContiguousSet.closedOpen(0, rows.size()))
                // A report that merely missed its time says nothing of where its craft was last.
                .thenComposeAsync(
                        left -> isResent ? CompletableFuture.completedFuture(left) : note(rows, undated, left))
                .thenApply(left -> {
                    if (!left.isEmpty() && !isPartial) {
                        throw new ApiException(503, "the cluster cannot take all of these now; send them again");
                    }
                    return replyTo(lines, left, unknown);
                });
    }

    /** Makes the stored and dated rows last known positions, and gives the rows that must be sent again. */
    private CompletableFuture<SortedSet<Integer>> note(Observations rows, BitSet undated, SortedSet<Integer> left) {
        var stored = new Observations();
        IntStream.range(0, rows.size())
                .filter(row -> !left.contains(row) && !undated.get(row))
                .forEach(row -> stored.add(rows, row));
        return lastKnown
                .note(stored)
                .handle((_, failure) -> failure == null ? left : ContiguousSet.closedOpen(0, rows.size()));
    }

    private static ObjectNode replyTo(Submission lines, SortedSet<Integer> left, UnknownKeys unknown) {
        var verdicts = new Verdicts(lines.saved() - left.size(), lines.refusals(), Map.of());
        var reply = (ObjectNode) Json.MAPPER.readTree(verdicts.toReply(unknown));
        left.forEach(row -> reply.withArrayProperty("again").add(lines.lineOf(row)));
        return reply;
    }

    /** Gives the rows that may not be stored. */
    private CompletableFuture<SortedSet<Integer>> storeByShard(Observations rows, Set<Integer> saved) {
        CellMap map = cells.get();
        long[] leaves = Cells.leavesOf(rows);
        var left = new ConcurrentSkipListSet<Integer>();
        return CompletableFuture.allOf(IntStream.range(0, rows.size())
                        .filter(row -> !saved.contains(row))
                        .boxed()
                        .collect(Collectors.groupingBy(row -> map.ownerOf(leaves[row])))
                        .values()
                        .stream()
                        .map(own -> storePart(rows, own).thenAccept(left::addAll))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> left);
    }

    private CompletableFuture<List<Integer>> storePart(Observations rows, List<Integer> own) {
        var part = new Observations(own.size());
        own.forEach(row -> part.add(rows, row));
        // A repeat has another time of arrival, so its worker may take it for a reuse of the id.
        return store.apply(part)
                .thenApply(outcome -> outcome.refusals().stream()
                        .filter(refusal -> refusal.verdict() != Verdict.REUSED)
                        .map(refusal -> own.get(refusal.row()))
                        .toList())
                .exceptionally(_ -> own);
    }

    /** The same for every attempt, and for no other report, though its sender may give all one {@code seq}. */
    private static long seqOf(Observations rows, int row) {
        long hash = Hashing.murmur3_128()
                .newHasher()
                .putLong(rows.seq[row])
                .putLong(rows.time[row])
                .putLong(IdSet.fingerprint(rows, row))
                .hash()
                .asLong();
        return hash >>> (Long.SIZE - SEQ_BITS);
    }

    private void screen(Submission lines, Grant caller, long nowMs) {
        Observations rows = lines.batch();
        for (int row = 0; row < rows.size(); row++) {
            if (!caller.mayWriteAs(rows.sensor[row])) {
                lines.refuse(row, row + 1, Verdict.FORBIDDEN, "this token may not write as " + rows.sensor[row]);
            } else if (isMuted.test(rows.sensor[row])) {
                lines.refuse(row, row + 1, Verdict.MUTED, "an admin has muted this sensor");
            } else if (rows.identity[row] == Identity.NONE || UntrackedReport.isBearing(rows, row)) {
                lines.refuse(row, row + 1, Verdict.INVALID, "a late position needs an identity, and is no bearing");
            } else if (isFuture(rows, row, nowMs) && !DistressLane.isDistress(rows, row)) {
                lines.refuse(row, row + 1, Verdict.FUTURE, Refusal.explain(Verdict.FUTURE, rows.time[row], nowMs));
            } else if (rows.time[row] < nowMs - LastKnown.KEPT_MS
                    && !DistressLane.isDistress(rows, row)
                    && !Condition.cancels(rows.condition[row])) {
                lines.refuse(row, row + 1, Verdict.LATE, "over a day old");
            }
        }
        lines.dropRefused();
    }

    private static boolean isFuture(Observations rows, int row, long nowMs) {
        return rows.time[row] > nowMs + Verdict.FUTURE_AFTER_MS;
    }

    /** Distress is heard whatever its date. */
    private static CallsInReports callsIn(Observations rows, Grant caller, long nowMs) {
        IntStream signalling = IntStream.range(0, rows.size())
                .filter(row -> DistressLane.isDistress(rows, row) || Condition.cancels(rows.condition[row]));
        return CallsInReports.of(rows, signalling, caller, nowMs);
    }
}
