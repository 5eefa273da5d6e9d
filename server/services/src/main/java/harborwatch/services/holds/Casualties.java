package harborwatch.services.holds;

import harborwatch.history.Chunk;
import harborwatch.history.History;
import harborwatch.history.gaps.Period;
import harborwatch.history.observations.Cursor;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Bbox;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.UntrackedReport;
import harborwatch.model.alert.Alert;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds a casualty's way in history: the trails of its track and of its earlier ones, and its late positions, which are on no trail. */
record Casualties(History history) implements DistressHolds.Trails {
    private static final int MOST_TRACKS = 10;

    static Bbox boxAt(int latE7, int lonE7) {
        return new Bbox(lonE7, latE7, lonE7, latE7);
    }

    @Override
    public CompletableFuture<List<Bbox>> of(Alert alert, Period span) {
        return CompletableFuture.supplyAsync(
                () -> {
                    var places = new ArrayList<Bbox>();
                    for (long track : tracksOf(
                            alert,
                            span,
                            search -> history.tracksOf(search).join().tracks())) {
                        history.trail(track, OptionalLong.of(span.from()), OptionalLong.of(span.to())).join().stream()
                                .flatMap(trail -> trail.track().points().stream())
                                .forEach(point -> places.add(boxAt(10 * point.latE6(), 10 * point.lonE6())));
                    }
                    places.addAll(latePositionsOf(
                            alert, span, query -> history.observations(query).join()));
                    return places;
                },
                Thread::startVirtualThread);
    }

    /** Earlier tracks are sought only as its way is read from the start, which it is again whenever it has a new one. */
    static Set<Long> tracksOf(Alert alert, Period span, Function<History.Search, List<Chunk>> find) {
        String identity = alert.identity();
        Stream<Long> earlier = identity == null || span.from() > DistressHolds.startOf(alert)
                ? Stream.empty()
                : find.apply(new History.Search(identity, new LinkedHashMap<>(), MOST_TRACKS)).stream()
                        .filter(track -> identity.equals(track.identity())
                                && track.last().status(0) == Status.ENDED
                                && track.last().time(0) >= span.from())
                        .map(Chunk::id);
        return Stream.concat(Stream.of(alert.track()), earlier)
                .filter(id -> id != 0)
                .collect(Collectors.toSet());
    }

    /** Of those that came in a span, the ones that were measured since its hold began. */
    static List<Bbox> latePositionsOf(Alert alert, Period span, Function<ObservationQuery, ObservationPage> read) {
        var places = new ArrayList<Bbox>();
        String identity = alert.identity();
        if (identity != null) {
            var query = new ObservationQuery(
                    Cursor.before(span.from()),
                    Cursor.before(span.to() + 1),
                    LongSet.of(),
                    ObservationQuery.keysOf(identity),
                    "",
                    Bbox.WORLD,
                    ObservationQuery.MAX_LINES,
                    true);
            ObservationPage.forEach(query, read, found -> {
                Observations rows = found.rows();
                IntStream.range(0, rows.size())
                        .filter(row -> UntrackedReport.isLate(rows, row)
                                && UntrackedReport.measuredMs(rows, row) >= DistressHolds.startOf(alert))
                        .forEach(row -> places.add(boxAt(rows.latE7[row], rows.lonE7[row])));
            });
        }
        return places;
    }
}
