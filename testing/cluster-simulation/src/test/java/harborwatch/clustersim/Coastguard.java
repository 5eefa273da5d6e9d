package harborwatch.clustersim;

import static harborwatch.clustersim.Promise.require;

import harborwatch.model.Cells;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.NavStatus;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertCommand.Act;
import harborwatch.model.alert.AlertCommand.Action;
import harborwatch.model.alert.AlertCommand.Hear;
import harborwatch.model.alert.AlertOutcome;
import harborwatch.model.alert.AlertOutcome.Result;
import harborwatch.model.alert.Signal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** Plants calls and cancellations, acknowledges and closes their alerts on any node, and judges what is left at the end. */
final class Coastguard {
    private static final int SHIPS = 15;
    private static final int AIRCRAFT = 5;
    private static final long PATIENCE_MS = 5_000;
    private static final int FAULTS_MS = 20_000;
    private static final long HEALED_MS = 27_000;
    private static final double E7_A_METRE = 90;

    /** How a craft's distress comes to be known. */
    private enum Story {
        SIGNALS_IN_ITS_FIXES,
        CALLS_WHILE_TRACKED,
        CALLS_AND_IS_FOUND_LATER,
        CALLS_AND_IS_NEVER_FOUND,
        CANCELS_BEFORE_ITS_CALL_COMES
    }

    private record Confirmed(Act act, long alert) {}

    private final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final AlertRecord record;
    private final List<Casualty> casualties = new ArrayList<>();
    private final List<Confirmed> confirmed = new ArrayList<>();
    /** The closes of merged alerts, with the survivor that each was told of. */
    private final Map<Act, Long> refused = new LinkedHashMap<>();

    private final List<AssertionError> failures = new ArrayList<>();
    private int unanswered;
    private long lastSeq;
    private boolean isOnDuty = true;

    Coastguard(SimulatedCluster cluster) {
        this.cluster = cluster;
        random = cluster.random.split();
        record = cluster.record.alerts;
        for (int number = 0; number < SHIPS + AIRCRAFT; number++) {
            casualties.add(new Casualty(number, Story.values()[number % Story.values().length]));
        }
        cluster.scheduler.every(1_000, this::sendFixes);
        cluster.scheduler.every(600, this::actOnAnAlert);
    }

    void goOffDuty() {
        isOnDuty = false;
    }

    /** To be called once the cluster is healthy and has gone quiet. */
    void judge() {
        failures.stream().findFirst().ifPresent(failure -> {
            throw failure;
        });
        require(unanswered == 0, Promise.RECOVERS, "%d commands never got an answer", unanswered);
        record.checkAllHaveArrived();
        casualties.forEach(Casualty::judge);
        refused.forEach((close, into) -> {
            Alert survivor = record.survivorOf(into);
            boolean isTrue = Objects.requireNonNull(record.newest.get(close.alert()))
                                    .into()
                            == into
                    && survivor.notes().stream().noneMatch(note -> note.text().equals(close.note()))
                    && (!survivor.isClosed()
                            || confirmed.stream()
                                    .anyMatch(one -> one.alert == survivor.id() && one.act.action() == Action.CLOSE));
            require(isTrue, Promise.TRUE_ANSWERS, "%s was refused, and left %s", close, survivor);
        });
        for (Confirmed one : confirmed) {
            Alert now = record.survivorOf(one.alert);
            boolean isKept = one.act.action() == Action.CLOSE
                    ? Objects.requireNonNull(record.newest.get(one.alert)).isClosed()
                    : now.acknowledged() != null
                            && now.notes().stream().anyMatch(note -> note.text().equals(one.act.note()));
            require(isKept, Promise.ALERTS_LAST, "%s is lost from %s", one.act, now);
        }
    }

    private void sendFixes() {
        var batch = new Observations();
        if (isOnDuty) {
            casualties.forEach(casualty -> casualty.report(batch));
        }
        if (batch.size() > 0) {
            int row = random.nextInt(batch.size());
            cluster.sensors.leaves.add(Cells.leafAt(batch.latE7[row], batch.lonE7[row]));
            cluster.sensors.send(batch);
        }
    }

    /** Only what is over is closed, since a further signal would rightly raise a new alert. */
    private void actOnAnAlert() {
        if (!isOnDuty || record.newest.isEmpty()) {
            return;
        }
        Alert seen = List.copyOf(record.newest.values()).get(random.nextInt(record.newest.size()));
        Action action = seen.isActive() || seen.isLost() || random.nextBoolean() ? Action.ACKNOWLEDGE : Action.CLOSE;
        var act = new Act(action, seen.id(), seen.version(), "desk-" + random.nextInt(3), "note " + ++lastSeq);
        submit(_ -> act, outcome -> {
            if (outcome.result() == Result.MERGED && action == Action.CLOSE) {
                Alert merged = Objects.requireNonNull(outcome.alert());
                require(
                        merged.id() == seen.id() && merged.into() != 0 && merged.isClosed(),
                        Promise.TRUE_ANSWERS,
                        "%s got %s",
                        act,
                        outcome);
                refused.put(act, merged.into());
                return;
            }
            require(outcome.result() == Result.DONE, Promise.TRUE_ANSWERS, "%s got %s", act, outcome);
            confirmed.add(new Confirmed(act, seen.id()));
        });
    }

    /** Sends it to one node after another until it is answered, and then sometimes again. The function is given the time. */
    private void submit(LongFunction<AlertCommand> command, Consumer<AlertOutcome> onAnswer) {
        unanswered++;
        var answers = new ArrayList<AlertOutcome>();
        cluster.anyHost().run(process -> {
            var _ = process.router
                    .alerts()
                    .submit(List.of(command.apply(process.nowMs())))
                    .thenAccept(outcomes -> {
                        answers.addAll(outcomes);
                        try {
                            onAnswer.accept(outcomes.getFirst());
                        } catch (AssertionError broken) {
                            // The future would swallow it.
                            failures.add(broken);
                        }
                    });
        });
        cluster.scheduler.after(PATIENCE_MS, () -> {
            unanswered--;
            if (answers.isEmpty() || (isOnDuty && random.nextInt(4) == 0)) {
                submit(command, onAnswer);
            }
        });
    }

    private final class Casualty {
        private final String identity;
        private final Story story;
        private final int latE7;
        private final int lonE7;
        private final float speedMps;
        private final long callsMs;
        private final long cancelsMs;
        private final long reportsFromMs;
        private final boolean isLateCallAfterTheFaults = random.nextBoolean();

        Casualty(int number, Story story) {
            this.story = story;
            boolean flies = number >= SHIPS;
            identity = flies ? "icao:fe" + (1_000 + number) : "mmsi:" + (299_000_000 + number);
            latE7 = -300_000_000 + random.nextInt(1_000_000);
            lonE7 = -200_000_000 + 1_000_000 * number;
            speedMps = (flies ? List.of(60f, 120f, 250f) : List.of(0f, 8f, 20f)).get(random.nextInt(3));
            long startMs = cluster.scheduler.nowMs();
            callsMs = startMs + random.nextInt(1_000, FAULTS_MS - 6_000);
            boolean cancels = story == Story.CANCELS_BEFORE_ITS_CALL_COMES || random.nextInt(3) == 0;
            cancelsMs = cancels ? callsMs + random.nextInt(3_000, 6_000) : Long.MAX_VALUE;
            reportsFromMs = switch (story) {
                case SIGNALS_IN_ITS_FIXES, CALLS_WHILE_TRACKED -> startMs;
                case CALLS_AND_IS_FOUND_LATER -> callsMs + random.nextInt(6_000);
                case CALLS_AND_IS_NEVER_FOUND -> Long.MAX_VALUE;
                case CANCELS_BEFORE_ITS_CALL_COMES -> random.nextBoolean() ? startMs : Long.MAX_VALUE;
            };
            if (story == Story.CANCELS_BEFORE_ITS_CALL_COMES) {
                long comesMs = isLateCallAfterTheFaults ? HEALED_MS + 3_000 : cancelsMs - startMs + 500;
                cluster.scheduler.after(comesMs, () -> say(Signal.Type.CALL, callsMs));
            } else if (story != Story.SIGNALS_IN_ITS_FIXES) {
                cluster.scheduler.after(callsMs - startMs, () -> say(Signal.Type.CALL, callsMs));
            }
            if (cancels && story != Story.SIGNALS_IN_ITS_FIXES) {
                cluster.scheduler.after(cancelsMs - startMs, () -> say(Signal.Type.CANCELLATION, cancelsMs));
            }
        }

        private void say(Signal.Type type, long saidMs) {
            Emergency emergency = type == Signal.Type.CALL ? Emergency.DISTRESS : Emergency.NONE;
            submit(
                    nowMs -> new Hear(new Signal(type, emergency, "dsc", identity, saidMs, nowMs, null, null), "feed"),
                    outcome -> require(
                            outcome.result() == Result.OVER
                                    ? cancelsMs <= cluster.scheduler.nowMs()
                                    : outcome.result() != Result.FULL,
                            Promise.TRUE_ANSWERS,
                            "the %s of %s got %s",
                            type,
                            identity,
                            outcome));
        }

        void report(Observations batch) {
            long nowMs = cluster.scheduler.nowMs();
            if (nowMs < reportsFromMs) {
                return;
            }
            int sailedE7 = (int) (speedMps * (nowMs - Scheduler.START_MS) / 1e3 * E7_A_METRE);
            int row = batch.add("coastguard-ais", ++lastSeq, nowMs, latE7 + sailedE7, lonE7);
            batch.setIdentity(row, identity);
            batch.errM[row] = 5;
            batch.speedMps[row] = speedMps;
            batch.courseDeg[row] = 0;
            if (story == Story.SIGNALS_IN_ITS_FIXES && nowMs >= cancelsMs) {
                batch.condition[row] = Condition.with(Condition.NONE, NavStatus.DISTRESS_CANCELLED);
                batch.setSignalTime(row, cancelsMs);
            } else if (story == Story.SIGNALS_IN_ITS_FIXES && nowMs >= callsMs) {
                batch.condition[row] = Condition.with(Condition.NONE, Emergency.DISTRESS);
            }
        }

        void judge() {
            List<Alert> alerts = record.about(identity).stream()
                    .filter(alert -> alert.into() == 0)
                    .toList();
            boolean isCancelled = cancelsMs != Long.MAX_VALUE;
            // Fixes signal only until the cancellation, and may all have been refused.
            int least = isCancelled && story == Story.SIGNALS_IN_ITS_FIXES ? 0 : 1;
            require(
                    alerts.size() >= least
                            && alerts.size() <= 1
                            && alerts.stream().allMatch(alert -> alert.isActive() != isCancelled),
                    Promise.ONE_ALERT,
                    "a craft that %s, cancelled %b, has %s",
                    story,
                    isCancelled,
                    alerts);
            List<Long> casualtyTracks = tracksInDistress();
            List<Long> expected = isCancelled || reportsFromMs == Long.MAX_VALUE
                    ? List.of()
                    : List.of(alerts.getFirst().track());
            require(
                    casualtyTracks.equals(expected),
                    Promise.ONE_ALERT,
                    "a craft that %s has the casualties %s for %s",
                    story,
                    casualtyTracks,
                    alerts);
        }

        private List<Long> tracksInDistress() {
            TrackRows rows = cluster.record.tracks.rows();
            return IntStream.range(0, rows.size())
                    .filter(row -> !rows.status(row).isFinal() && rows.identity(row) == Identity.keyOf(identity))
                    .filter(row -> Condition.emergency(rows.condition(row)) != Emergency.NONE)
                    .mapToObj(rows::id)
                    .toList();
        }
    }
}
