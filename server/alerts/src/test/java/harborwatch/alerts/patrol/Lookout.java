package harborwatch.alerts.patrol;

import com.google.common.geometry.S2Point;
import harborwatch.alerts.rules.Figure;
import harborwatch.alerts.rules.Globe;
import harborwatch.alerts.rules.Limit;
import harborwatch.alerts.rules.Order;
import harborwatch.alerts.rules.Order.Zone;
import harborwatch.alerts.rules.Puts;
import harborwatch.alerts.rules.Rule;
import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.alerts.rules.Schedule;
import harborwatch.alerts.rules.Shape;
import harborwatch.model.Degrees;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Sources;
import harborwatch.model.Status;
import harborwatch.model.Tables;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.model.TrackedObservations;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Fleet;
import harborwatch.model.alert.Priority;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/** One shard's patrol over tracks that a test sets by hand. Places are metres east and north, and times are seconds. */
final class Lookout implements Alerter {
    private static final long START_MS = 1_800_000_000_000L;
    private static final double METRES_A_DEGREE = 111_000;

    /** The causes of all alerts that were raised, and those that have not ended. */
    final List<Cause> raised = new ArrayList<>();

    final Set<Occurrence> active = new HashSet<>();

    /** By which reports are late. */
    double lagS;

    private final Tables tables = new Tables(List.of());
    private final TrackTable committed = new TrackTable();
    private final TrackedObservations applied = new TrackedObservations();
    private final List<Track> tracks = new ArrayList<>();
    private Edition edition = Edition.BLANK;
    private @Nullable List<Order> ordered;
    private Patrol patrol = newPatrol();
    private double second;

    private final Fleet fleet = new Fleet() {
        @Override
        public @Nullable Craft craft(long track) {
            return null;
        }

        @Override
        public List<Craft> answeringTo(long identity) {
            return List.of();
        }

        @Override
        public void mark(long track, Emergency emergency, long heardMs) {}

        @Override
        public List<String> receiversOf(long track) {
            return List.copyOf(tracks.get((int) track - 1).receivers);
        }
    };

    final class Track {
        final long id = tracks.size() + 1L;
        String identity = "mmsi:24000000" + id;
        Kind kind = Kind.VESSEL;
        int flags;
        double eastM;
        double northM;
        float altM = Float.NaN;
        float errM = 3;
        float eastMps;
        float northMps;
        boolean hasEnded;
        boolean hasParted;
        private long heardMs;
        private final Set<String> receivers = new HashSet<>();

        /** In the next step. */
        void isNamedBy(String sensor) {
            hear(sensor, identity, id);
            receivers.add(sensor);
        }

        void sendsAFix() {
            sendsAFixTo("ais");
        }

        void sendsAFixTo(String receiver) {
            isNamedBy(receiver);
            heardMs = msAt(second);
        }

        private void write(TrackRows rows) {
            int row = rows.add(id);
            Status status = (flags & TrackRows.FLAG_UNCONFIRMED) == 0 ? Status.LIVE : Status.TENTATIVE;
            rows.setHead(row, 1, hasEnded ? Status.ENDED : status, kind, flags);
            rows.setPosition(
                    row,
                    msAt(second),
                    Degrees.toE7(northM / METRES_A_DEGREE),
                    Degrees.toE7(eastM / METRES_A_DEGREE),
                    errM,
                    altM);
            rows.setIdentity(row, Identity.keyOf(identity), identity);
            rows.setVelocity(row, eastMps, northMps);
            Sources.set(rows, row, heardMs, msAt(second), hasParted);
        }
    }

    static long msAt(double second) {
        return START_MS + Math.round(1_000 * second);
    }

    static S2Point at(double eastM, double northM) {
        return Globe.at(northM / METRES_A_DEGREE, eastM / METRES_A_DEGREE);
    }

    static Shape circle(double radiusM, double maxAltM) {
        return new Shape(
                List.of(Figure.point(at(0, 0))), radiusM, Double.NEGATIVE_INFINITY, maxAltM, Math.round(radiusM));
    }

    static Rule rule(Cause on, Schedule schedule, Map<Limit, Double> limits, String... except) {
        var excepted =
                new LongOpenHashSet(Arrays.stream(except).map(Identity::keyOf).toList());
        return new Rule(on.ordinal(), on.label(), on, Priority.ALARM, schedule, Rule.ALL_KINDS, excepted, limits, null);
    }

    static Zone zone(Shape shape, Rule rule) {
        return new Zone(rule.owner(), shape, List.of(rule));
    }

    Track track() {
        tracks.add(new Track());
        return tracks.getLast();
    }

    /** They are put just before the next step. */
    void order(Order... orders) {
        ordered = List.of(orders);
    }

    /** No step need follow. */
    void orderAt(double time, Order... orders) {
        order(orders);
        putOrdersAt(time);
    }

    private void putOrdersAt(double time) {
        if (ordered != null) {
            edition = Puts.after(edition, ordered, msAt(time));
            ordered = null;
        }
    }

    /** Forgets all but the rows. */
    void takeOver() {
        patrol = newPatrol();
    }

    /** A step with no update. */
    void idleAt(double time) {
        putOrdersAt(time);
        var none = new TrackRows();
        patrol.step(none, applied, new Heirs(none, List.of(), Fleet.UNKNOWN), msAt(time));
    }

    /** A step that publishes every track again with no new report, as when it begins to coast. */
    void repeatAt(double time) {
        putOrdersAt(time);
        TrackRows same = committed.rows();
        patrol.step(same, applied, new Heirs(same, List.of(), fleet), msAt(time));
    }

    /** Updates every track at each interval, once the script has had the time. */
    void runUntil(double lastSecond, double everyS, DoubleConsumer script) {
        for (; second <= lastSecond; second += everyS) {
            script.accept(second);
            putOrdersAt(second + lagS);
            hear("ais", "mmsi:249999999", 0);
            var changes = new TrackRows();
            tracks.forEach(track -> track.write(changes));
            patrol.step(changes, applied, new Heirs(changes, List.of(), fleet), msAt(second + lagS));
            var _ = tables.takeChanges();
            committed.apply(changes);
            applied.clear();
        }
    }

    @Override
    public void raise(Rule rule, Pose subject, @Nullable Pose other) {
        raised.add(rule.on());
        active.add(new Occurrence(rule.key(), subject.track(), other == null ? 0 : other.track()));
    }

    @Override
    public void end(Occurrence occurrence, boolean isLost) {
        active.remove(occurrence);
    }

    private void hear(String sensor, String identity, long track) {
        applied.rows().setIdentity(applied.rows().add(sensor, 1, msAt(second), 0, 0), identity);
        applied.tracks().add(track);
    }

    private Patrol newPatrol() {
        return new Patrol(0, tables, new Beat(() -> edition, Beat.WITHOUT_RULES.cells(), () -> committed), this);
    }
}
