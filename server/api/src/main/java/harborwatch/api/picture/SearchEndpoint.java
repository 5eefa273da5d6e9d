package harborwatch.api.picture;

import static harborwatch.model.JsonBytes.literal;

import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Permits;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.api.http.Turns;
import harborwatch.history.Chunk;
import harborwatch.history.History;
import harborwatch.model.Identity;
import harborwatch.model.JsonBytes;
import harborwatch.model.Name;
import harborwatch.model.SearchText;
import harborwatch.model.SearchText.Match;
import harborwatch.model.SpareTime;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.UpdateJson;
import harborwatch.picture.Picture;
import harborwatch.picture.view.TrackList;
import harborwatch.services.ApiException;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Role;
import harborwatch.services.names.NameDirectory;
import io.vertx.ext.web.RoutingContext;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Finds tracks in the picture, and those that have left it in history. */
public final class SearchEndpoint implements Endpoints {
    private static final int DEFAULT_MATCHES = 20;
    private static final int MAX_MATCHES = 1_000;
    /** Ships that are on the screens take some of these. */
    private static final int MAX_NAMES = 2 * MAX_MATCHES;

    /** Each looks at every track and every name, so none runs on a thread that serves the views. */
    private static final Turns THREADS = new Turns(SpareTime.pool("search-"));

    private static final int SEARCHES_AT_ONCE = 64;
    private static final int SEARCHES_OF_HISTORY_AT_ONCE = 32;
    /** As long as the picture waits for a shard. */
    private static final long HISTORY_PATIENCE_MS = 2_000;

    /** {@link harborwatch.history.History#tracksOf}. */
    public interface PastTracks {
        CompletableFuture<History.Matches> of(History.Search search);
    }

    private record Hit(Match match, Consumer<JsonBytes> openObject) {}

    private final Picture picture;
    private final PastTracks history;
    private final NameDirectory names;
    private final Permits searches = new Permits(SEARCHES_AT_ONCE);
    private final Semaphore searchesOfHistory = new Semaphore(SEARCHES_OF_HISTORY_AT_ONCE);

    public SearchEndpoint(Picture picture, PastTracks history, NameDirectory names) {
        this.picture = picture;
        this.history = history;
        this.names = names;
    }

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/search", Access.HISTORY_IN_AREA, this::search);
    }

    private void search(RoutingContext request) {
        String query = request.queryParams().get("q");
        if (query == null || query.isBlank()) {
            throw new ApiException(400, "q must be part of a name, a callsign, an identity or a track id");
        }
        int limit = (int) Params.number(request, "limit", 1, MAX_MATCHES, DEFAULT_MATCHES);
        // One more shows that the list is cut.
        int sought = limit + 1;
        var text = new SearchText(query);
        Runnable release = searches.acquire(request);
        request.addEndHandler(_ -> release.run());
        Grant caller = Routes.caller(request);
        if (caller.role() == Role.PARTNER) {
            TrackReplies.workOn(
                    request,
                    picture.tracksWithUnconfirmed(caller.area(), true),
                    THREADS,
                    tracks -> json(text, limit, tracks.search(text, sought), Optional.empty()),
                    found -> Replies.bytes(request, "application/json", found));
            return;
        }
        var named = CompletableFuture.supplyAsync(() -> named(text), THREADS.of(request));
        request.addEndHandler(_ -> named.cancel(false));
        // History is asked last. A track that ended between its answer and the picture's would be in neither.
        TrackReplies.workOn(
                request,
                picture.matching(query, sought),
                THREADS,
                tracks -> tracks.search(text, sought),
                now -> Replies.when(
                        request,
                        named.thenCompose(matches -> past(new History.Search(query, matches, sought))),
                        before -> Replies.bytes(request, "application/json", json(text, limit, now, before))));
    }

    private SequencedMap<String, Match> named(SearchText text) {
        var matches = new LinkedHashMap<String, Match>();
        for (String identity : names.identities(text, Match.PART, MAX_NAMES)) {
            Name name = names.find(Identity.keyOf(identity));
            if (name != null) {
                matches.put(identity, text.match(name));
            }
        }
        return matches;
    }

    /** Empty if history cannot answer now. */
    private CompletableFuture<Optional<History.Matches>> past(History.Search search) {
        if (!searchesOfHistory.tryAcquire()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return history.of(search)
                .whenComplete((_, _) -> searchesOfHistory.release())
                .handle((tracks, _) -> Optional.ofNullable(tracks))
                .completeOnTimeout(Optional.empty(), HISTORY_PATIENCE_MS, TimeUnit.MILLISECONDS);
    }

    private byte[] json(SearchText text, int limit, TrackList now, Optional<History.Matches> past) {
        var hits = new ArrayList<Hit>();
        var listed = new LongOpenHashSet();
        var identities = new LongOpenHashSet();
        for (int i = 0; i < now.size(); i++) {
            int row = i;
            listed.add(now.rows().id(row));
            identities.add(now.rows().identity(row));
            hits.add(new Hit(text.match(now.rows(), row, now.names()[row]), out -> now.openObject(out, row)));
        }
        for (Chunk track : past.map(History.Matches::tracks).orElse(List.of())) {
            TrackRows last = track.last();
            // A merged track is the only way to its identity if the survivor has another.
            boolean addsSomething = identities.add(last.identity(0))
                    || last.status(0) != Status.MERGED
                    || text.asTrackId().equals(OptionalLong.of(track.id()));
            if (!last.isOnScreen(0) && addsSomething && listed.add(track.id())) {
                Name name = names.find(last.identity(0));
                hits.add(new Hit(
                        text.match(last, 0, name),
                        out -> UpdateJson.openObject(out, last, 0, track.shard(), track.epoch(), name)));
            }
        }
        hits.sort(Comparator.comparing(Hit::match));
        String missing = past.map(History.Matches::lacksArchive).orElse(true) ? ",\"missing_history\":true" : "";
        long searchedFrom =
                Math.min(now.logTime(), past.map(History.Matches::searchedFrom).orElse(0L));
        String reach = searchedFrom > 0 ? ",\"searched_from\":" + searchedFrom : "";
        String more = hits.size() > limit ? ",\"more\":true" : "";
        var out =
                new JsonBytes().put(literal("{" + TrackReplies.about(now) + missing + reach + more + ",\"tracks\":["));
        for (int i = 0; i < Math.min(limit, hits.size()); i++) {
            hits.get(i).openObject().accept(i == 0 ? out : out.put(','));
            out.put('}');
        }
        return out.put(']').put('}').take();
    }
}
