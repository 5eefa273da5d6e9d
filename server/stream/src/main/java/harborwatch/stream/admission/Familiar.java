package harborwatch.stream.admission;

import harborwatch.model.Cells;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import harborwatch.model.TrackRows;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/** The ships and the water that a shard already shows. It is read from committed tracks, so a takeover does not change it. */
final class Familiar {
    static final Familiar NOTHING = new Familiar(new TrackRows());

    /** An area is young until a track in it has been updated this often. */
    private static final int KNOWN_VERSION = 12;
    /** Places are cells of about 280 m. */
    private static final int PLACE_LEVEL = 15;

    private final LongOpenHashSet identities = new LongOpenHashSet();
    private final LongOpenHashSet places = new LongOpenHashSet();
    private final Int2IntOpenHashMap tracksByArea = new Int2IntOpenHashMap();
    private final Int2LongOpenHashMap namedByArea = new Int2LongOpenHashMap();
    private final Int2LongOpenHashMap namelessByArea = new Int2LongOpenHashMap();

    Familiar(TrackRows tracks) {
        for (int row = 0; row < tracks.size(); row++) {
            long leaf = Cells.leafAt(tracks.latE7(row), tracks.lonE7(row));
            int area = Thinning.areaOf(leaf);
            places.add(Cells.parent(leaf, PLACE_LEVEL));
            tracksByArea.addTo(area, 1);
            boolean isNamed = tracks.identity(row) != Identity.NONE;
            (isNamed ? namedByArea : namelessByArea)
                    .mergeLong(area, tracks.isOnScreen(row) ? tracks.version(row) : 0, Math::max);
            if (isNamed && tracks.isOnScreen(row)) {
                identities.add(tracks.identity(row));
            }
        }
    }

    /** How long an area has been followed, in updates. Named ships are followed in closed water too, so they say less. */
    long standing(int area) {
        return namelessByArea.getOrDefault(area, namedByArea.get(area));
    }

    boolean isYoung(int area) {
        return standing(area) < KNOWN_VERSION;
    }

    /** Whether a report lies in young water, where no track is, and is of no ship on the screen. */
    boolean isStranger(long identity, long leaf) {
        return !equals(NOTHING)
                && isYoung(Thinning.areaOf(leaf))
                && !places.contains(Cells.parent(leaf, PLACE_LEVEL))
                && !identities.contains(identity);
    }

    boolean isThinnedOut(Observations rows, int row, long leaf, Thinning thinning) {
        return thinning.refuses(rows, row, leaf) || thinning.closed().contains(areaOf(rows, row, leaf, thinning));
    }

    IntSet areas() {
        return tracksByArea.keySet();
    }

    int tracksIn(int area) {
        return tracksByArea.get(area);
    }

    /** No area is closed to the fixes of a ship that is on the screen. */
    int areaOf(Observations rows, int row, long leaf, Thinning thinning) {
        int area = Thinning.areaOf(leaf);
        return rows.identity[row] != Identity.NONE
                        && thinning.closed().contains(area)
                        && identities.contains(rows.identity[row])
                ? Triage.Flow.ANYWHERE
                : area;
    }
}
