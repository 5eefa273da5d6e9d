package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.CellSet;
import harborwatch.model.Cells;
import harborwatch.model.Condition;
import harborwatch.model.Correction;
import harborwatch.model.Emergency;
import harborwatch.model.NavStatus;
import harborwatch.model.Observations;
import harborwatch.model.Revisions;
import harborwatch.model.Status;
import harborwatch.model.Thinning;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.model.alert.Alert;
import harborwatch.tracking.geometry.Earth;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.pipeline.Tracker;
import harborwatch.tracking.sensor.SensorSnapshot;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Trackers fed by hand, with every step checked against the contract of {@link Step}. */
final class Desk {
    static final long START_MS = 1_800_000_000_137L;
    private static final int STEP_MS = 250;

    final TrackTable picture = new TrackTable();
    final Set<Long> everLive = new HashSet<>();
    /** How often a track stopped being live without ending, and how often one left the screen so. */
    int hides;

    int departures;
    int tracksHandedOff;
    long nowMs = START_MS;
    /** What each step may spend. */
    long work = Budget.AMPLE.work();

    private final Watches watches;
    private final Owners owners;
    private final Position origin;
    final List<Tracker> trackers = new ArrayList<>();
    /** For the next step only. */
    private final Map<Tracker, Budget> budgets = new HashMap<>();

    private final Observations pending = new Observations();
    private final Set<Long> unapplied = new HashSet<>();
    private final Map<Long, Long> versions = new HashMap<>();
    private final Map<Long, Integer> holders = new HashMap<>();
    private final Map<Integer, byte[]> sensorModels = new HashMap<>();
    private final Map<Long, Long> renumbered = new HashMap<>();
    private List<Runnable> inTransit = new ArrayList<>();
    private long nextSeq;
    private long lastId;
    boolean ghostsArrive = true;
    /** The tracker that is down, and whose reports are lost meanwhile. */
    int down = -1;

    long revision;
    /** The trackers' node has no memory for more tracks. */
    boolean isFull;

    final Map<Long, NavigableMap<Long, Position>> revisedTrails = new HashMap<>();
    /** By sensor, which is null if it is not known, and place. Null where there is no mask. */
    @Nullable
    BiPredicate<@Nullable String, Position> isMasked;

    float maskFloorM = Float.NEGATIVE_INFINITY;

    Consumer<Step> onlooker = _ -> {};

    interface Owners {
        int at(int latE7, int lonE7);
    }

    Desk() {
        this(391_000_000, 232_000_000, 1, (_, _) -> 0);
    }

    Desk(int latE7, int lonE7, int count, Owners owners) {
        this.owners = owners;
        watches = new Watches(count);
        origin = new Position().set(latE7, lonE7);
        IntStream.range(0, count).forEach(number -> trackers.add(newTracker(number)));
    }

    /** Queues a report of now, some metres from the origin, and returns the batch with it as the last row. */
    Observations report(String sensor, double eastM, double northM) {
        Position at = new Position().set(origin.latE7, origin.lonE7).move(eastM, northM);
        pending.add(sensor, nextSeq, nowMs, at.latE7, at.lonE7);
        unapplied.add(nextSeq++);
        return pending;
    }

    void fix(String sensor, String identity, double eastM, double northM, float speedMps, float courseDeg) {
        int row = report(sensor, eastM, northM).size() - 1;
        pending.setIdentity(row, identity);
        pending.speedMps[row] = speedMps;
        pending.courseDeg[row] = courseDeg;
    }

    /** Has the last report state its error. */
    void stateError(float errM) {
        pending.errM[pending.size() - 1] = errM;
    }

    void signal(Emergency emergency) {
        pending.condition[pending.size() - 1] = Condition.with(Condition.NONE, emergency);
    }

    void cancel() {
        pending.condition[pending.size() - 1] = Condition.with(Condition.NONE, NavStatus.DISTRESS_CANCELLED);
    }

    /** Gives the last report an identity, and no velocity. */
    void name(String identity) {
        pending.setIdentity(pending.size() - 1, identity);
    }

    /** Dates the last report so much earlier. */
    void backdate(long ageMs) {
        pending.time[pending.size() - 1] -= ageMs;
    }

    /** Has the last report state when its call or cancellation was made. */
    void said(long timeMs) {
        pending.setSignalTime(pending.size() - 1, timeMs);
    }

    /** Queues a correction where its track was last published. */
    void correct(Correction.Action action, long id, long into, @Nullable String identity) {
        int row = picture.rowOf(id);
        var correction = new Correction(
                action,
                new Correction.Target(id, holders.getOrDefault(id, 0)),
                new Correction.Target(into, holders.getOrDefault(into, 0)),
                identity);
        pending.addAll(correction.toObservation(
                "test",
                nextSeq,
                nowMs,
                picture.rows().latE7(row),
                picture.rows().lonE7(row)));
        unapplied.add(nextSeq++);
    }

    /** Tells the owner of a place that overload has closed its area. */
    void close(double eastM, double northM) {
        Position at = new Position().set(origin.latE7, origin.lonE7).move(eastM, northM);
        var area = IntSet.of(Thinning.areaOf(Cells.leafAt(at.latE7, at.lonE7)));
        budgets.put(trackers.get(owners.at(at.latE7, at.lonE7)), new Budget(work, false, area));
    }

    void overload() {
        trackers.forEach(tracker -> budgets.put(tracker, Budget.of(work).losingScans(IntSet.of())));
    }

    void restate(long identity) {
        trackers.forEach(tracker -> tracker.restate(identity, nowMs));
    }

    /** Calls the sensors at the start of each second. */
    void play(int fromS, int toS, IntConsumer sensors) {
        for (int second = fromS; second < toS; second++) {
            sensors.accept(second);
            IntStream.range(0, 1000 / STEP_MS).forEach(_ -> step());
        }
    }

    void step() {
        step(STEP_MS);
    }

    void step(int lengthMs) {
        List<Runnable> arriving = inTransit;
        inTransit = new ArrayList<>();
        arriving.forEach(Runnable::run);
        deliver();
        for (int number = 0; number < trackers.size(); number++) {
            if (number == down) {
                continue;
            }
            Budget budget = Objects.requireNonNullElse(budgets.remove(trackers.get(number)), Budget.of(work));
            Step step = trackers.get(number).finishStep(nowMs, budget);
            inTransit.add(watches.step(number, step, trackers.get(number).fleet(), nowMs));
            publish(number, step);
        }
        nowMs += lengthMs;
    }

    /** Gives the queued reports to their trackers, which take them in their next step. */
    void deliver() {
        for (int number = 0; number < trackers.size(); number++) {
            var own = new Observations();
            for (int row = 0; row < pending.size(); row++) {
                if (owners.at(pending.latE7[row], pending.lonE7[row]) == number) {
                    own.add(pending, row);
                }
            }
            if (number != down) {
                trackers.get(number).observe(own, nowMs);
            }
        }
        pending.clear();
    }

    void failOver(long outageMs) {
        nowMs += outageMs;
        IntStream.range(0, trackers.size()).forEach(number -> failOverOnly(number, outageMs));
        // A shard keeps these for each new worker.
        renumbered.forEach(
                (id, newId) -> trackers.get(holders.getOrDefault(id, 0)).noteNewId(id, newId));
    }

    void failOverOnly(int number, long outageMs) {
        var own = new TrackTable();
        for (int row = 0; row < picture.rows().size(); row++) {
            if (holders.getOrDefault(picture.rows().id(row), -1) == number) {
                own.put(picture.rows(), row);
            }
        }
        trackers.set(number, newTracker(number));
        watches.failOver(number, own.rows());
        trackers.get(number)
                .takeOver(own, sensorModels.getOrDefault(number, SensorSnapshot.NONE), nowMs - outageMs, nowMs);
    }

    /** Call it once the owners say that all of one tracker's cells are another's. */
    void moveAll(int from, int to) {
        revision++;
        trackers.get(from).releaseCells(CellSet.of(List.of(new CellSet.Range(0, CellSet.END))), to, nowMs);
    }

    /** Gives every track a new id, as a repair does in each shard alone. */
    void renumber() {
        TrackRows old = picture.rows().copy();
        var newIds = new HashMap<Long, Long>();
        IntStream.range(0, old.size()).forEach(row -> newIds.put(old.id(row), ++lastId));
        for (int row = 0; row < old.size(); row++) {
            Integer holder = holders.get(old.id(row));
            picture.remove(old.id(row));
            picture.put(
                    old.renumbered(id -> Objects.equals(holders.get(id), holder) ? newIds.getOrDefault(id, id) : id),
                    row);
        }
        newIds.forEach((id, newId) -> holders.put(newId, holders.getOrDefault(id, 0)));
        inTransit.clear();
        renumbered.putAll(newIds);
        failOver(0);
    }

    List<Float> bearingBiasesDeg() {
        return trackers.stream()
                .flatMap(tracker -> tracker.sensorEstimates().stream())
                .map(SensorEstimate::bearingBiasDeg)
                .toList();
    }

    List<Integer> liveRows() {
        return IntStream.range(0, picture.rows().size())
                .filter(row -> picture.rows().status(row) == Status.LIVE)
                .boxed()
                .toList();
    }

    /** The rows on the screen that are in distress. */
    List<Integer> alarms() {
        return IntStream.range(0, picture.rows().size())
                .filter(picture.rows()::isOnScreen)
                .filter(row -> Condition.emergency(picture.rows().condition(row)) != Emergency.NONE)
                .boxed()
                .toList();
    }

    /** Every alert that was ever raised, as it is now. */
    List<Alert> alerts() {
        return List.copyOf(watches.alerts.values());
    }

    List<Integer> unconfirmedRows() {
        return IntStream.range(0, picture.rows().size())
                .filter(picture.rows()::isUnconfirmed)
                .boxed()
                .toList();
    }

    /** How far a row's position is from a place given in metres from the origin. */
    double missM(int row, double eastM, double northM) {
        Position at = new Position().set(origin.latE7, origin.lonE7).move(eastM, northM);
        return new Offset()
                .between(
                        at.latE7,
                        at.lonE7,
                        picture.rows().latE7(row),
                        picture.rows().lonE7(row))
                .length();
    }

    double missM(Position position, double eastM, double northM) {
        Position at = new Position().set(origin.latE7, origin.lonE7).move(eastM, northM);
        return new Offset()
                .between(at.latE7, at.lonE7, position.latE7, position.lonE7)
                .length();
    }

    void assertAllApplied() {
        play(0, 1, _ -> {});
        assertThat(unapplied).isEmpty();
    }

    private void publish(int number, Step step) {
        onlooker.accept(step);
        if (step.sensorModels().length > 0) {
            sensorModels.put(number, step.sensorModels());
        }
        TrackRows rows = step.changes();
        for (int row = 0; row < rows.size(); row++) {
            check(number, rows, row);
        }
        Revisions revisions = step.revisions();
        for (int point = 0; point < revisions.size(); point++) {
            revisedTrails
                    .computeIfAbsent(rows.id(revisions.trackRow(point)), _ -> new TreeMap<>())
                    .put(
                            revisions.time(point, rows),
                            new Position().set(revisions.latE6(point) * 10, revisions.lonE6(point) * 10));
        }
        for (int entry = 0; entry < step.lineage().size(); entry++) {
            assertThat(unapplied.remove(step.lineage().seq(entry)))
                    .as("applied once")
                    .isTrue();
        }
        step.handoffs().forEach((to, handoff) -> {
            IntStream.range(0, handoff.tracks().size())
                    .forEach(row -> holders.put(handoff.tracks().id(row), -1));
            tracksHandedOff += handoff.tracks().size();
            inTransit.add(() -> {
                IntStream.range(0, handoff.tracks().size())
                        .forEach(row -> holders.put(handoff.tracks().id(row), to));
                trackers.get(to).acceptHandoff(number, handoff, nowMs);
            });
        });
        if (ghostsArrive && down < 0) {
            step.ghosts()
                    .forEach(
                            (to, ghosts) -> inTransit.add(() -> trackers.get(to).acceptGhosts(number, ghosts, nowMs)));
        }
    }

    private void check(int number, TrackRows rows, int row) {
        long id = rows.id(row);
        Status status = rows.status(row);
        boolean sound = holders.computeIfAbsent(id, _ -> number) == number
                && rows.version(row) > versions.getOrDefault(id, 0L)
                && Float.isFinite(rows.errM(row) + rows.eastMps(row) + rows.northMps(row))
                && Math.abs(rows.latE7(row)) <= Earth.POLE_E7
                && Math.abs(rows.lonE7(row)) <= 2 * Earth.POLE_E7;
        assertThat(sound)
                .as("track %d has one owner, a new version and a real position", id)
                .isTrue();
        versions.put(id, status.isFinal() ? Long.MAX_VALUE : rows.version(row));
        int before = picture.rowOf(id);
        hides += before >= 0 && picture.rows().status(before) == Status.LIVE && status == Status.TENTATIVE ? 1 : 0;
        departures +=
                before >= 0 && picture.rows().isOnScreen(before) && !rows.isOnScreen(row) && !status.isFinal() ? 1 : 0;
        if (status == Status.LIVE) {
            everLive.add(id);
        }
        if (status.isFinal()) {
            picture.remove(id);
        } else {
            picture.put(rows, row);
        }
    }

    private Tracker newTracker(int number) {
        return new Tracker(
                new Territory() {
                    @Override
                    public int self() {
                        return number;
                    }

                    @Override
                    public int ownerAt(int latE7, int lonE7) {
                        return owners.at(latE7, lonE7);
                    }

                    @Override
                    public IntStream others() {
                        return IntStream.range(0, trackers.size()).filter(other -> other != number);
                    }

                    @Override
                    public boolean isReachable(int neighbour) {
                        return neighbour != down;
                    }

                    @Override
                    public boolean isMasked(@Nullable String sensor, int latE7, int lonE7, float altM, long timeMs) {
                        return isMasked != null
                                && !(altM < maskFloorM)
                                && isMasked.test(sensor, new Position().set(latE7, lonE7));
                    }

                    @Override
                    public boolean hasMaskWithin(int latE7, int lonE7, double distanceM) {
                        return isMasked != null;
                    }

                    @Override
                    public long revision() {
                        return revision;
                    }
                },
                () -> ++lastId,
                (Headroom) (_, _) -> !isFull);
    }
}
