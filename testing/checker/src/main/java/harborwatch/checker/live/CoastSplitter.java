package harborwatch.checker.live;

import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2Point;
import harborwatch.model.Lineage;
import harborwatch.model.TrackRows;
import harborwatch.model.UpdateFrame.Updates;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.sensor.SensorNames;
import harborwatch.simulator.world.Coast;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * Deals updates out to checkers. An update goes to the checker of the nearest coast, which scores it. Its observations go
 * to the checkers that sent them, however far the track has strayed. Coast {@code c} is checker {@code c % checkers}'s.
 */
public final class CoastSplitter {
    /** Places are looked up by squares of about 3 km. */
    private static final int SQUARE_BITS = 18;

    private final List<S2Point> coasts;
    private final int checkers;
    private final Long2IntOpenHashMap checkerBySquare = new Long2IntOpenHashMap();
    private final Object2IntOpenHashMap<String> checkerBySensor = new Object2IntOpenHashMap<>();

    private record Stray(int checker, int row) {}

    public CoastSplitter(List<Scenario> allCoasts, int checkers) {
        this.checkers = checkers;
        coasts = allCoasts.stream()
                .map(scenario -> Coast.siteOf(scenario.site(), scenario.coast()))
                .map(site -> S2LatLng.fromDegrees(site.latDeg(), site.lonDeg()).toPoint())
                .toList();
    }

    void split(Updates updates, ObjIntConsumer<Updates> toChecker) {
        TrackRows rows = updates.tracks();
        List<Updates> shares = IntStream.range(0, checkers)
                .mapToObj(_ -> new Updates(updates.shard(), updates.epoch(), new TrackRows(), new Lineage()))
                .toList();
        int[] checkerOf = new int[rows.size()];
        int[] rowInShare = new int[rows.size()];
        for (int row = 0; row < rows.size(); row++) {
            checkerOf[row] = checkerAt(rows.latE7(row), rows.lonE7(row));
            rowInShare[row] = shares.get(checkerOf[row]).tracks().add(rows, row);
        }
        var strayRows = new HashMap<Stray, Integer>();
        Lineage lineage = updates.lineage();
        for (int entry = 0; entry < lineage.size(); entry++) {
            int row = lineage.trackRow(entry);
            int sender = checkerBySensor.computeIfAbsent(
                    lineage.sensor(entry), (String name) -> SensorNames.coastOf(name) % checkers);
            Updates share = shares.get(sender);
            int place = sender == checkerOf[row]
                    ? rowInShare[row]
                    : strayRows.computeIfAbsent(
                            new Stray(sender, row), _ -> share.tracks().add(rows, row));
            share.lineage().add(place, lineage.sensor(entry), lineage.seq(entry));
        }
        for (int checker = 0; checker < checkers; checker++) {
            if (shares.get(checker).tracks().size() > 0) {
                toChecker.accept(shares.get(checker), checker);
            }
        }
    }

    private int checkerAt(int latE7, int lonE7) {
        long square = (long) (latE7 >> SQUARE_BITS) << 32 | Integer.toUnsignedLong(lonE7 >> SQUARE_BITS);
        return checkerBySquare.computeIfAbsent(square, (long _) -> {
            S2Point at = S2LatLng.fromE7(latE7, lonE7).toPoint();
            return IntStream.range(0, coasts.size())
                            .boxed()
                            .min(Comparator.comparingDouble(
                                    coast -> coasts.get(coast).getDistance2(at)))
                            .orElseThrow()
                    % checkers;
        });
    }
}
