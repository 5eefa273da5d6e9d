package harborwatch.checker.offline;

import harborwatch.checker.score.Matching;
import harborwatch.model.Degrees;
import harborwatch.model.FormatException;
import harborwatch.model.ObservationReader;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.simulator.scenario.Site;
import harborwatch.simulator.world.Plane;
import harborwatch.simulator.world.Plane.Point;
import harborwatch.tracking.existence.DoubleOdds;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Real reports, scored against the GPS of some of the boats in them. Other echoes have no truth, so tracks that match no
 * boat count for nothing, unless they are on a boat that has one already. A boat counts while it has had a report in
 * the last 10 s, since for long stretches no sensor sees it.
 */
public final class RecordedScene {
    public static final String TRUTH_SUFFIX = ".truth.csv";

    private static final double GATE_M = 50;
    private static final long STEP_MS = 250;
    private static final long PROMISED_MS = 10_000;
    private static final long REPORTED_MS = 10_000;
    private static final long BRIDGED_MS = 3_000;

    private final Observations reports = new Observations();
    private final NavigableMap<Long, List<Boat>> truth = new TreeMap<>();
    private final Plane plane;

    private record Boat(String name, Point at) {}

    /** The counts are of seconds, summed over the boats. */
    public record Result(
            long seconds,
            long live,
            long onScreen,
            double squaredErrorM2,
            long twice,
            int longDoubles,
            long otherLive,
            long otherOnScreen) {
        public static final Result NONE = new Result(0, 0, 0, 0, 0, 0, 0, 0);

        public Result plus(Result other) {
            return new Result(
                    seconds + other.seconds,
                    live + other.live,
                    onScreen + other.onScreen,
                    squaredErrorM2 + other.squaredErrorM2,
                    twice + other.twice,
                    longDoubles + other.longDoubles,
                    otherLive + other.otherLive,
                    otherOnScreen + other.otherOnScreen);
        }
    }

    private record Spell(long fromMs, long untilMs) {
        boolean isLong() {
            return untilMs - fromMs >= PROMISED_MS;
        }
    }

    /** The truth has a heading, and then {@code boat,time,lat,lon} for each whole second. */
    public RecordedScene(Path observations, Path truthFile) throws IOException {
        var reader = new ObservationReader();
        for (String line : Files.readAllLines(observations)) {
            byte[] bytes = line.getBytes(StandardCharsets.UTF_8);
            if (!line.isBlank()) {
                reader.read(bytes, 0, bytes.length, reports);
            }
        }
        if (reports.size() == 0) {
            throw new FormatException(observations + " has no observations");
        }
        plane = new Plane(new Site(Degrees.fromE7(reports.latE7[0]), Degrees.fromE7(reports.lonE7[0]), 90));
        Files.readAllLines(truthFile).stream()
                .skip(1)
                .filter(line -> !line.isBlank())
                .forEach(line -> addTruth(line, truthFile));
        LongSummaryStatistics times =
                Arrays.stream(reports.time, 0, reports.size()).summaryStatistics();
        if (truth.subMap(times.getMin(), true, times.getMax(), true).isEmpty()) {
            throw new FormatException(
                    "%s has no time from %d to %d, the span of the observations. Times are in milliseconds"
                            .formatted(truthFile, times.getMin(), times.getMax()));
        }
    }

    public Result score() {
        var trackers = new TrackerGroup(Partitioning.ONE_TRACKER, DoubleOdds.FITTED);
        var picture = new TrackTable();
        var spells = new HashMap<String, Spell>();
        List<Integer> byTime = IntStream.range(0, reports.size())
                .boxed()
                .sorted(Comparator.comparingLong(row -> reports.time[row]))
                .toList();
        var reportedMs = new HashMap<String, Long>();
        Result total = Result.NONE;
        int next = 0;
        long firstMs = Math.ceilDiv(reports.time[byTime.getFirst()], STEP_MS) * STEP_MS;
        for (long nowMs = firstMs; next < byTime.size() && truth.ceilingKey(nowMs) != null; nowMs += STEP_MS) {
            for (; next < byTime.size() && reports.time[byTime.get(next)] <= nowMs; next++) {
                trackers.route(reports, byTime.get(next));
                noteReport(byTime.get(next), reportedMs);
            }
            trackers.step(nowMs, step -> picture.apply(step.changes()));
            total = total.plus(sample(picture.rows(), nowMs, reportedMs, spells));
        }
        return total;
    }

    private void addTruth(String line, Path file) {
        String[] fields = line.strip().split(",", -1);
        try {
            Point at = plane.point(
                    Degrees.toE7(Double.parseDouble(fields[2])), Degrees.toE7(Double.parseDouble(fields[3])));
            long timeMs = Long.parseLong(fields[1]);
            if (timeMs % 1000 != 0) {
                throw new FormatException(
                        file + ": each time must be a whole second, in milliseconds, but found " + line);
            }
            truth.computeIfAbsent(timeMs, _ -> new ArrayList<>()).add(new Boat(fields[0], at));
        } catch (NumberFormatException | IndexOutOfBoundsException _) {
            throw new FormatException(file + ": expected boat,time,lat,lon but found " + line);
        }
    }

    private void noteReport(int row, Map<String, Long> reportedMs) {
        Point at = plane.point(reports.latE7[row], reports.lonE7[row]);
        List<Boat> boats = truth.getOrDefault(Math.round(reports.time[row] / 1000.0) * 1000, List.of());
        boats.stream()
                .filter(boat -> isOn(boat, at, boats))
                .forEach(boat -> reportedMs.put(boat.name, reports.time[row]));
    }

    private Result sample(TrackRows rows, long nowMs, Map<String, Long> reportedMs, Map<String, Spell> spells) {
        List<Boat> boats = truth.getOrDefault(nowMs, List.of());
        if (boats.isEmpty()) {
            return Result.NONE;
        }
        List<Point> live = positions(rows, row -> rows.status(row) == Status.LIVE, nowMs);
        List<Point> shown = positions(rows, rows::isOnScreen, nowMs);
        int[] matched = match(boats, live);
        int[] onScreen = match(boats, shown);
        long taken =
                IntStream.of(onScreen).filter(index -> index != Matching.NONE).count();
        List<Point> spare = IntStream.range(0, live.size())
                .filter(index -> IntStream.of(matched).noneMatch(other -> other == index))
                .mapToObj(live::get)
                .toList();
        var total = new Result(0, 0, 0, 0, 0, 0, spare.size(), shown.size() - taken);
        for (int row = 0; row < boats.size(); row++) {
            Boat boat = boats.get(row);
            boolean isLive = matched[row] != Matching.NONE;
            if (isLive && spare.stream().anyMatch(at -> isOn(boat, at, boats))) {
                total = total.plus(new Result(0, 0, 0, 0, 1, extend(spells, boat, nowMs) ? 1 : 0, 0, 0));
            }
            if (nowMs - reportedMs.getOrDefault(boat.name, 0L) < REPORTED_MS) {
                double squaredM2 = isLive ? squaredMiss(live.get(matched[row]), boat) : 0;
                int isShown = onScreen[row] == Matching.NONE ? 0 : 1;
                total = total.plus(new Result(1, isLive ? 1 : 0, isShown, squaredM2, 0, 0, 0, 0));
            }
        }
        return total;
    }

    private static boolean isOn(Boat boat, Point at, List<Boat> boats) {
        double squaredM2 = squaredMiss(at, boat);
        return squaredM2 < GATE_M * GATE_M && boats.stream().allMatch(other -> squaredMiss(at, other) >= squaredM2);
    }

    /** Returns whether this second takes the spell past the promise. */
    private static boolean extend(Map<String, Spell> spells, Boat boat, long nowMs) {
        Spell last = spells.get(boat.name);
        Spell before = last == null || nowMs - last.untilMs > BRIDGED_MS ? new Spell(nowMs, nowMs) : last;
        var after = new Spell(before.fromMs, nowMs);
        spells.put(boat.name, after);
        return after.isLong() && !before.isLong();
    }

    private List<Point> positions(TrackRows rows, IntPredicate wanted, long nowMs) {
        return IntStream.range(0, rows.size())
                .filter(wanted)
                .mapToObj(row -> plane.travel(
                        plane.point(rows.latE7(row), rows.lonE7(row)),
                        rows.eastMps(row),
                        rows.northMps(row),
                        (nowMs - rows.time(row)) / 1000.0))
                .toList();
    }

    private static int[] match(List<Boat> boats, List<Point> tracks) {
        var matching = new Matching(tracks.size());
        for (Boat boat : boats) {
            for (int index = 0; index < tracks.size(); index++) {
                double cost = squaredMiss(tracks.get(index), boat) / (GATE_M * GATE_M);
                if (cost < 1) {
                    matching.offer(index, cost);
                }
            }
            matching.endRow();
        }
        return matching.solve();
    }

    private static double squaredMiss(Point at, Boat boat) {
        return Math.pow(at.x() - boat.at.x(), 2) + Math.pow(at.y() - boat.at.y(), 2);
    }
}
