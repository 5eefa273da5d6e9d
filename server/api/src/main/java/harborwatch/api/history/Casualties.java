package harborwatch.api.history;

import harborwatch.history.History;
import harborwatch.history.gaps.Period;
import harborwatch.history.observations.Cursor;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Aside;
import harborwatch.model.Bbox;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.alert.Alert;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Finds a casualty's way in history: its track's trail, and its late positions, which are on no trail. */
record Casualties(History history) implements DistressHolds.Trails {
    static Bbox boxAt(int latE7, int lonE7) {
        return new Bbox(lonE7, latE7, lonE7, latE7);
    }

    @Override
    public CompletableFuture<List<Bbox>> of(Alert alert, Period span) {
        return CompletableFuture.supplyAsync(
                () -> {
                    var places = new ArrayList<Bbox>();
                    if (alert.track() != 0) {
                        history
                                .trail(alert.track(), OptionalLong.of(span.from()), OptionalLong.of(span.to()))
                                .join()
                                .stream()
                                .flatMap(trail -> trail.track().points().stream())
                                .forEach(point -> places.add(boxAt(10 * point.latE6(), 10 * point.lonE6())));
                    }
                    places.addAll(latePositionsOf(
                            alert, span, query -> history.observations(query).join()));
                    return places;
                },
                Thread::startVirtualThread);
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
                    Identity.keyOf(identity),
                    "",
                    Bbox.WORLD,
                    ObservationEndpoints.MAX_LINES,
                    true);
            ObservationPage.forEach(query, read, found -> {
                Observations rows = found.rows();
                IntStream.range(0, rows.size())
                        .filter(row ->
                                Aside.isLate(rows, row) && Aside.measuredMs(rows, row) >= DistressHolds.startOf(alert))
                        .forEach(row -> places.add(boxAt(rows.latE7[row], rows.lonE7[row])));
            });
        }
        return places;
    }
}
