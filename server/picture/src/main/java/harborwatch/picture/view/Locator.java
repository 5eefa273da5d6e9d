package harborwatch.picture.view;

import com.google.common.collect.Comparators;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.SearchText;
import harborwatch.model.SearchText.Match;
import harborwatch.model.TrackRows;
import harborwatch.picture.port.PictureContext;
import harborwatch.picture.port.PictureException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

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

    private final PictureContext context;

    Locator(PictureContext context) {
        this.context = context;
        context.peers().respond(CHANNEL, (_, request) -> answer(request));
    }

    /** As of a commit after the call. */
    CompletableFuture<List<Hit>> ask(int shard, Sought sought) {
        return context.barrier()
                .apply(shard)
                .thenCompose(sequence -> {
                    var out = new ByteWriter().putByte(VERSION).putVarint(shard).putVarint(sequence);
                    out.putString(sought.text).putLong(sought.track).putVarint(sought.limit);
                    return context.peers()
                            .request(context.directory().leader(shard).node(), CHANNEL, out.view(), TIMEOUT_MS);
                })
                .thenApply(Locator::decode);
    }

    private CompletableFuture<ByteBuffer> answer(ByteBuffer request) {
        var in = new ByteReader(request).expectVersion("a question about where tracks are", VERSION);
        int shard = in.getVarintAsInt();
        long sequence = in.getVarint();
        var sought = new Sought(in.getString(), in.getLong(), in.getVarintAsInt());
        return context.local().examine(shard, snapshot -> {
            if (snapshot.position().sequence() < sequence) {
                throw PictureException.unconfirmed(List.of(shard));
            }
            var hits = new ArrayList<>(hitsAmong(snapshot.tracks(), shard, sought));
            snapshot.inTransit().forEach(transfer -> hits.addAll(hitsAmong(transfer.tracks(), shard, sought)));
            var out = new ByteWriter();
            hits.forEach(
                    hit -> out.putByte(hit.match.ordinal()).putLong(hit.track).putVarint(hit.shard));
            return out.view();
        });
    }

    private List<Hit> hitsAmong(TrackRows rows, int shard, Sought sought) {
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
                .mapToObj(row -> new Hit(match.apply(row), rows.id(row), shard))
                .filter(hit -> hit.match != Match.NONE)
                .collect(Comparators.least(sought.limit, Hit.BEST_FIRST));
    }

    private static List<Hit> decode(ByteBuffer answer) {
        var hits = new ArrayList<Hit>();
        for (var in = new ByteReader(answer); in.remaining() > 0; ) {
            hits.add(new Hit(Match.values()[in.getByte()], in.getLong(), in.getVarintAsInt()));
        }
        return hits;
    }
}
