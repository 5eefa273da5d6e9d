package harborwatch.picture.view;

import com.google.common.collect.Comparators;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.SearchText;
import harborwatch.model.SearchText.Match;
import harborwatch.model.TrackRows;
import harborwatch.picture.follow.Feeds;
import harborwatch.picture.follow.SharedSnapshots;
import harborwatch.picture.follow.Tail;
import harborwatch.picture.port.PictureContext;
import harborwatch.picture.port.PictureException;
import harborwatch.stream.commit.Arrival;
import harborwatch.stream.commit.Commit;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the shards which of them have some tracks, so that a read of a few need not mirror the world. The answer only
 * says where to read. Thread-safe. See journal/many-shards.md.
 */
final class Locator {
    private static final String CHANNEL = "locate";
    private static final int VERSION = 1;
    private static final long TIMEOUT_MS = 1_000;

    /** The best matches of a text among the tracks on the screens; or if that is empty, a track and what takes its reports. */
    record Sought(String text, long track, int limit) {}

    record Hit(Match match, long track, int shard) {
        static final Comparator<Hit> BEST_FIRST =
                Comparator.comparing(Hit::match).thenComparingLong(Hit::track);
    }

    /** @param sequence that of a commit which the hits are no older than */
    record Answer(long sequence, List<Hit> hits) {}

    private final Feeds feeds;
    private final PictureContext context;
    private final SharedSnapshots snapshots;

    Locator(Feeds feeds, SharedSnapshots snapshots) {
        this.snapshots = snapshots;
        this.feeds = feeds;
        context = feeds.loop().context();
        context.peers().respond(CHANNEL, (_, request) -> answer(request));
    }

    /**
     * As of a commit after the call.
     *
     * @param after that of an earlier answer, or 0. The shard may then name only the tracks that it has taken over since.
     */
    CompletableFuture<Answer> ask(int shard, Sought sought, long after) {
        return context.barrier().apply(shard).thenCompose(sequence -> {
            var out = new ByteWriter().putByte(VERSION).putVarint(shard).putVarint(sequence);
            out.putString(sought.text)
                    .putLong(sought.track)
                    .putVarint(sought.limit)
                    .putVarint(after);
            return context.peers()
                    .requestNews(context.directory().leader(shard).node(), CHANNEL, out.view(), TIMEOUT_MS)
                    .thenApply(answer -> new Answer(sequence, decode(answer)));
        });
    }

    private CompletableFuture<ByteBuffer> answer(ByteBuffer request) {
        var in = new ByteReader(request).expectVersion("a question about where tracks are", VERSION);
        int shard = in.getVarintAsInt();
        long sequence = in.getVarint();
        var sought = new Sought(in.getString(), in.getLong(), in.getVarintAsInt());
        long after = in.remaining() > 0 ? in.getVarint() : 0;
        return CompletableFuture.supplyAsync(
                        () -> after == 0 ? null : amongArrivals(shard, after, sequence, sought), feeds.loop()::post)
                .thenCompose(hits ->
                        hits == null ? amongAll(shard, sequence, sought) : CompletableFuture.completedFuture(hits))
                .thenApply(Locator::encode);
    }

    /** Null unless all those commits are at hand. */
    private @Nullable List<Hit> amongArrivals(int shard, long after, long upTo, Sought sought) {
        Tail tail = feeds.tail(shard);
        var hits = new ArrayList<Hit>();
        for (long sequence = after + 1; sequence <= upTo; sequence++) {
            Commit commit = tail.at(sequence);
            if (commit == null) {
                return null;
            }
            Set<Long> arrived = commit.arrivals().stream().map(Arrival::track).collect(Collectors.toSet());
            if (!arrived.isEmpty()) {
                TrackRows rows = commit.tracks();
                hits.addAll(hitsAmong(rows, row -> arrived.contains(rows.id(row)), shard, sought));
            }
        }
        return hits;
    }

    private CompletableFuture<List<Hit>> amongAll(int shard, long sequence, Sought sought) {
        return snapshots.examine(shard, snapshot -> {
            if (snapshot.position().sequence() < sequence) {
                throw PictureException.unconfirmed(List.of(shard));
            }
            var hits = new ArrayList<>(hitsAmong(snapshot.tracks(), _ -> true, shard, sought));
            snapshot.inTransit()
                    .forEach(transfer -> hits.addAll(hitsAmong(transfer.tracks(), _ -> true, shard, sought)));
            return hits;
        });
    }

    private List<Hit> hitsAmong(TrackRows rows, IntPredicate counts, int shard, Sought sought) {
        var text = new SearchText(sought.text);
        IntFunction<Match> match = row -> {
            if (sought.text.isEmpty()) {
                return sought.track != 0 && (rows.id(row) == sought.track || rows.suppressedFor(row) == sought.track)
                        ? Match.WHOLE
                        : Match.NONE;
            }
            return rows.isOnScreen(row) ? text.match(rows, row, context.names().find(rows.identity(row))) : Match.NONE;
        };
        return IntStream.range(0, rows.size())
                .filter(counts)
                .mapToObj(row -> new Hit(match.apply(row), rows.id(row), shard))
                .filter(hit -> hit.match != Match.NONE)
                .collect(Comparators.least(sought.limit, Hit.BEST_FIRST));
    }

    private static ByteBuffer encode(List<Hit> hits) {
        var out = new ByteWriter();
        hits.forEach(hit -> out.putByte(hit.match.ordinal()).putLong(hit.track).putVarint(hit.shard));
        return out.view();
    }

    private static List<Hit> decode(ByteBuffer answer) {
        var hits = new ArrayList<Hit>();
        for (var in = new ByteReader(answer); in.remaining() > 0; ) {
            hits.add(new Hit(Match.values()[in.getByte()], in.getLong(), in.getVarintAsInt()));
        }
        return hits;
    }
}
