package harborwatch.services.holds;

import harborwatch.history.observations.Cursor;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Degrees;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.alert.Place;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Finds the tracks that came nearest to a casualty just before its call, as one that ran it down did. */
final class ShipsNear {
    private static final int MOST = 10;
    private static final double WITHIN_DEG = 0.009;
    private static final long BEFORE_MS = 600_000;

    private ShipsNear() {}

    static List<Long> of(Place place, long calledMs, Set<Long> own, Function<ObservationQuery, ObservationPage> read) {
        var query = new ObservationQuery(
                Cursor.before(calledMs - BEFORE_MS),
                Cursor.before(calledMs + 1),
                LongSet.of(),
                Identity.NONE,
                "",
                Casualties.boxAt(place.latE7(), place.lonE7()).widened(WITHIN_DEG),
                ObservationQuery.MAX_LINES);
        var leastM = new HashMap<Long, Double>();
        ObservationPage.forEach(query, read, page -> {
            Observations rows = page.rows();
            for (int row = 0; row < page.size(); row++) {
                double metres = Degrees.metresBetween(place.latE7(), place.lonE7(), rows.latE7[row], rows.lonE7[row]);
                leastM.merge(page.track(row), metres, Math::min);
            }
        });
        return leastM.entrySet().stream()
                .filter(track -> track.getKey() != 0 && !own.contains(track.getKey()))
                .sorted(Map.Entry.comparingByValue())
                .limit(MOST)
                .map(Map.Entry::getKey)
                .toList();
    }
}
