package harborwatch.tracking.anchorage;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.sensor.Sensor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Crowded anchorages that lie close enough to share one flat chart, with their recent scans and their berths. */
final class CrowdedArea {
    /** Of each radar, unless that would be too few in all. */
    private static final int KEPT_SCANS = 10;

    private static final int FEWEST_SCANS = 26;
    private static final int MOST_SCANS = 400;
    /** A silent radar's last scans still say where the ships lie. */
    private static final long LONGEST_KEPT_MS = 80_000;
    /** A scan's pieces can overtake each other by this much. */
    private static final long GATHERING_MS = 900;

    /** The first rounds are short, and have most to find out. */
    private static final double ROUND_SHARE_OF_AGE = 0.05;

    private static final double SHORTEST_ROUND_MS = 200;
    private static final double LONGEST_ROUND_MS = 2_500;
    /** A very large anchorage has longer rounds, or they would take more time than its reports. */
    private static final double MOST_PLOTS_A_MS = 120;

    private static final long SETTLING_MS = 30_000;
    /** Three follow-ups, and a step to spare. */
    private static final long REST_MS = 7_800;
    /** A scan that has had no plot for this long has passed. */
    private static final long PAUSE_MS = 300;

    private static final int LEAST_PLOTS = 4;

    final BerthGrid berths = new BerthGrid();
    final Berthing berthing = new Berthing(berths);
    final List<Enrolment> moorings = new ArrayList<>();

    private final Position origin = new Position();
    private final AwakeClock clock;
    private final long foundedAwakeMs;
    private final Offset offset = new Offset();
    private final List<Scan> scans = new ArrayList<>();
    private final List<Sensor> radars = new ArrayList<>();
    private int next;
    private int scansAtStart;
    private boolean hasNews;
    private boolean inRound;
    private long judgedAwakeMs;
    private long restsUntilAwakeMs;
    private double plotsPerMs;
    private double plotsDue;

    CrowdedArea(int latE7, int lonE7, AwakeClock clock) {
        this.clock = clock;
        foundedAwakeMs = clock.awakeMs();
        origin.set(latE7, lonE7);
    }

    /** Valid until the next call. */
    Offset placeOf(int latE7, int lonE7) {
        return offset.between(origin.latE7, origin.lonE7, latE7, lonE7);
    }

    Position positionOf(Berth berth, Position into) {
        into.set(origin.latE7, origin.lonE7).move(berth.x, berth.y);
        Offset reached = placeOf(into.latE7, into.lonE7);
        return into.move(berth.x - reached.east, berth.y - reached.north);
    }

    void add(Report plot, boolean passing) {
        Scan scan = scanOf(plot);
        if (scan != null) {
            scan.add(plot, placeOf(plot.position.latE7, plot.position.lonE7), passing);
            scan.grownAwakeMs = clock.awakeMs();
            hasNews = true;
        }
    }

    long ageMs() {
        return clock.awakeMs() - foundedAwakeMs;
    }

    int keptPlots() {
        return scans.stream().mapToInt(scan -> scan.size).sum();
    }

    /** Weighs as many scans as are due, so that no step is long. Returns true if the berths have been judged anew. */
    boolean work(ScanFit fit, long elapsedMs) {
        if (!inRound && clock.awakeMs() < restsUntilAwakeMs) {
            return followUp(fit);
        }
        if (!inRound && !beginRound()) {
            return false;
        }
        for (plotsDue += plotsPerMs * elapsedMs; plotsDue > 0 && next < scans.size(); next++) {
            Scan scan = scans.get(next);
            // Scans that have come since the round began must not keep it from ending.
            plotsDue -= next < scansAtStart ? scan.size : 0;
            if (clock.awakeMs() - scan.openedAwakeMs < GATHERING_MS) {
                hasNews = true;
            } else {
                weigh(scan, fit);
            }
        }
        inRound = next < scans.size();
        if (!inRound) {
            berthing.decide();
            judgedAwakeMs = clock.awakeMs();
            restsUntilAwakeMs = berthing.isSettled && ageMs() > SETTLING_MS ? judgedAwakeMs + REST_MS : 0;
        }
        return !inRound;
    }

    /** Between the rounds of a settled area its berths stay put, and only new scans are weighed, for ships that leave. */
    private boolean followUp(ScanFit fit) {
        for (Scan scan : scans) {
            if (!scan.wasWeighed
                    && clock.awakeMs() - scan.grownAwakeMs > PAUSE_MS
                    && clock.awakeMs() - scan.openedAwakeMs >= GATHERING_MS) {
                if (clock.nowMs() - scan.lastMs > 2 * Tuning.LATE_MS) {
                    // A backlog must be taken in order.
                    restsUntilAwakeMs = 0;
                    return false;
                }
                weigh(scan, fit);
            }
        }
        if (clock.awakeMs() - judgedAwakeMs < LONGEST_ROUND_MS) {
            return false;
        }
        judgedAwakeMs = clock.awakeMs();
        berths.all.forEach(Berth::judgeStay);
        return true;
    }

    private void weigh(Scan scan, ScanFit fit) {
        scan.wasWeighed = true;
        if (scan.size >= LEAST_PLOTS) {
            fit.weigh(scan, numberOf(scan.radar), berths);
        }
    }

    private boolean beginRound() {
        scans.removeIf(this::isOutdated);
        if (!hasNews || scans.isEmpty()) {
            return false;
        }
        scans.sort(Comparator.comparingLong(scan -> scan.firstMs));
        double roundMs = ROUND_SHARE_OF_AGE * ageMs();
        plotsPerMs =
                Math.min(keptPlots() / Numbers.clamp(roundMs, SHORTEST_ROUND_MS, LONGEST_ROUND_MS), MOST_PLOTS_A_MS);
        berths.relist();
        berths.all.forEach(Berth::beginRound);
        radars.clear();
        plotsDue = next = 0;
        scansAtStart = scans.size();
        hasNews = false;
        return true;
    }

    private boolean isOutdated(Scan scan) {
        int kept = Math.max(KEPT_SCANS, FEWEST_SCANS / Math.max(1, radars.size()));
        return scan.radar.progressMs() - scan.firstMs > kept * scan.radar.rhythm.periodMs()
                || clock.nowMs() - scan.firstMs > LONGEST_KEPT_MS;
    }

    private @Nullable Scan scanOf(Report plot) {
        for (int i = scans.size() - 1; i >= 0; i--) {
            if (scans.get(i).takes(plot)) {
                return scans.get(i);
            }
        }
        if (scans.size() == MOST_SCANS) {
            return null;
        }
        scans.add(new Scan(plot.sensor, plot.timeMs, clock.awakeMs()));
        return scans.getLast();
    }

    private int numberOf(Sensor radar) {
        if (!radars.contains(radar)) {
            radars.add(radar);
        }
        return radars.indexOf(radar) % Berth.MOST_RADARS;
    }
}
