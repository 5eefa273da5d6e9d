package harborwatch.alerts.patrol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.geometry.S2Point;
import harborwatch.alerts.patrol.Alerter.Occurrence;
import harborwatch.alerts.rules.Figure;
import harborwatch.alerts.rules.Globe;
import harborwatch.alerts.rules.Limit;
import harborwatch.alerts.rules.Order.Zone;
import harborwatch.alerts.rules.Rule;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.alerts.rules.Schedule;
import harborwatch.alerts.rules.Shape;
import harborwatch.model.Degrees;
import harborwatch.model.Kind;
import harborwatch.model.Names;
import harborwatch.model.Status;
import harborwatch.model.Tables;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.model.TrackedObservations;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Fleet;
import harborwatch.model.alert.Priority;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What spares the rules work must give what the long way does. */
final class ShortcutsTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({"39,23", "0,179.95", "89.9,0"})
    void theSweepFindsEveryPairThatClosesOnce(double lat, double lon) {
        var all = new ArrayList<Target>();
        for (int track = 1; track <= 1_500; track++) {
            var pose = new Pose(track);
            pose.latE7 = Degrees.toE7(lat + random.nextDouble(0.1));
            pose.lonE7 = Degrees.toE7(Math.IEEEremainder(lon + random.nextDouble(0.1), 360));
            double mps = track % 50 == 0 ? 100 : track % 2 == 0 ? 5 : 0;
            pose.eastMps = (float) random.nextGaussian(0, mps);
            pose.northMps = (float) random.nextGaussian(0, mps);
            all.add(Target.of(pose, 0, 0, 0, LongList.of(), LongList.of()));
        }
        var found = new ArrayList<Set<Long>>();
        var sweep = new Sweep(all, 95_000, 250, 0.495);
        var budget = new Budget();
        do {
            budget.renew(7);
        } while (!sweep.advance(budget, (one, other) -> {
            budget.spend(1);
            found.add(Set.of(one.track(), other.track()));
        }));

        var closing = new HashSet<Set<Long>>();
        for (Target one : all) {
            for (Target other : all.subList(0, (int) one.track() - 1)) {
                Encounter encounter = Encounter.of(one, other);
                if (encounter.closingMps() > 0.5 && encounter.cpaM() <= 200 && encounter.tcpaS() <= 90) {
                    closing.add(Set.of(one.track(), other.track()));
                }
            }
        }
        Set<Set<Long>> distinct = new HashSet<>(found);
        assertThat(distinct).hasSize(found.size());
        assertThat(closing).hasSizeGreaterThan(500).allMatch(distinct::contains);
    }

    /** A new rulebook, even an equal one, has every track measured and judged afresh. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void settledTracksRaiseAndEndWhatTracksThatAreAlwaysJudgedDo(boolean updatesWait) {
        var zones = new ArrayList<>(IntStream.range(0, 60).mapToObj(this::zone).toList());
        if (updatesWait) {
            // Its rounds take bearings ahead of the updates that wait.
            zones.add(Lookout.zone(zones.getFirst().shape(), Lookout.rule(Cause.MEET, Schedule.ALWAYS, Map.of())));
            // That one has the same key.
            zones.remove(Cause.MEET.ordinal() - 1);
        }
        var quick = new ArrayList<String>();
        var thorough = new ArrayList<String>();
        var book = new Edition(new Rulebook(zones, Names.NONE), 0);
        List<Patrol> patrols = List.of(
                patrol(() -> book, quick),
                patrol(
                        () -> new Edition(
                                new Rulebook(
                                        zones.stream()
                                                .map(zone -> new Zone(zone.id(), zone.shape(), zone.rules()))
                                                .toList(),
                                        Names.NONE),
                                0),
                        thorough));
        for (int second = 1; second <= 300; second++) {
            TrackRows rows = circling(second, updatesWait && second % 10 != 0);
            for (Patrol patrol : patrols) {
                patrol.step(rows, new TrackedObservations(), new Heirs(rows, List.of(), Fleet.UNKNOWN), 1000L * second);
            }
            assertThat(quick).hasSameSizeAs(thorough);
        }
        assertThat(quick.stream().sorted().toList())
                .hasSizeGreaterThan(200)
                .isEqualTo(thorough.stream().sorted().toList());
    }

    private static TrackRows circling(int second, boolean isUnconfirmed) {
        var rows = new TrackRows();
        for (int track = 1; track <= 30; track++) {
            double angle = track + second * track / 2_000.0;
            double radius = 0.0008 * track;
            int row = rows.add(track);
            rows.setHead(
                    row,
                    second,
                    isUnconfirmed ? Status.TENTATIVE : Status.LIVE,
                    Kind.of((track + second / 100) % 4),
                    isUnconfirmed ? TrackRows.FLAG_UNCONFIRMED : 0);
            rows.setPosition(
                    row,
                    1000L * second,
                    Degrees.toE7(39 + radius * Math.sin(angle)),
                    Degrees.toE7(23 + radius * Math.cos(angle)),
                    5 + second % 7,
                    (second * track) % 400);
            rows.setVelocity(row, track / 2f, 0);
        }
        return rows;
    }

    private Zone zone(int number) {
        Cause on = List.of(Cause.ENTER, Cause.EXIT, Cause.CROSS, Cause.DWELL, Cause.LOITER)
                .get(number % 5);
        double lat = random.nextGaussian(39, 0.01);
        double lon = random.nextGaussian(23, 0.01);
        List<S2Point> ring = IntStream.rangeClosed(0, 40)
                .mapToObj(at -> Globe.at(
                        lat + 0.008 * Math.sin(at % 40 * Math.TAU / 40),
                        lon + 0.005 * Math.cos(at % 40 * Math.TAU / 40)))
                .toList();
        var shape = new Shape(
                List.of(on == Cause.CROSS ? Figure.line(ring.subList(0, 20)) : Figure.polygon(List.of(ring))),
                0,
                Double.NEGATIVE_INFINITY,
                number % 3 == 0 ? 200 : Double.POSITIVE_INFINITY,
                number + 1);
        var rule = new Rule(
                number + 1,
                "" + number,
                on,
                Priority.WARNING,
                number % 7 == 0 ? Schedule.until(150_000) : Schedule.ALWAYS,
                number % 4 == 0 ? Set.of(Kind.VESSEL) : Rule.ALL_KINDS,
                LongSet.of(),
                Map.of(Limit.AFTER_S, 5.0 * (number % 2)),
                null);
        return new Zone("" + number, shape, List.of(rule));
    }

    private static Patrol patrol(Supplier<Edition> editions, List<String> told) {
        var none = new TrackTable();
        return new Patrol(
                0, new Tables(List.of()), new Beat(editions, Beat.WITHOUT_RULES.cells(), () -> none), new Alerter() {
                    @Override
                    public void raise(Rule rule, Pose subject, @Nullable Pose other) {
                        told.add(rule.key() + " " + subject.track() + " " + subject.timeMs);
                    }

                    @Override
                    public void end(Occurrence occurrence, boolean isLost) {
                        told.add(occurrence.toString());
                    }
                });
    }
}
