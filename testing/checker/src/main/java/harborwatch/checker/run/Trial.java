package harborwatch.checker.run;

import harborwatch.checker.promise.Breach;
import harborwatch.checker.promise.Judge;
import harborwatch.checker.promise.Tally;
import harborwatch.checker.score.Score;
import harborwatch.model.Bbox;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import harborwatch.simulator.LiveSimulation;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.sensor.SensorNames;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;

/** Puts simulated coasts through a subject, in real time, while a judge listens. */
public final class Trial implements AutoCloseable {
    private static final long TIDY_EVERY_S = 5;
    private static final long PULSE_MS = 500;
    private static final long CURSOR_HELD_MS = 55_000;
    private static final long ANSWERS_DUE_MS = 75_000;
    private static final long UPDATES_DUE_MS = 30_000;
    /** A cluster is not believed if it says that younger observations have expired. */
    private static final long STORED_AT_LEAST_MS = 300_000;

    private static final double HARBOR_HALF_SIDE_M = 3_500;

    private final Subject subject;
    private final InstantSource clock;
    private final long startMs;
    private final Desk<Judge> judge;
    private final Recorder recorder;
    private final Tally tally = new Tally();
    private final List<Scoring> scorings = new ArrayList<>();
    private final List<LiveSimulation> coasts = new ArrayList<>();
    private final AtomicLong unanswered = new AtomicLong();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final ScheduledExecutorService pulse = Executors.newSingleThreadScheduledExecutor();
    private long awakeAtMs;

    /** Sending starts at {@code startMs}, which should leave a few seconds for the subject's readers to connect. */
    public Trial(List<Scenario> scenarios, Subject subject, boolean scored, long startMs, InstantSource clock)
            throws IOException {
        this(scenarios, subject, scored, startMs, 0, clock);
    }

    /** Each coast begins {@code staggerMs} after the one before it. */
    public Trial(
            List<Scenario> scenarios,
            Subject subject,
            boolean scored,
            long startMs,
            long staggerMs,
            InstantSource clock)
            throws IOException {
        ToLongFunction<Scenario> startOf = scenario -> startMs + scenario.coast() * staggerMs;
        this.subject = subject;
        this.clock = clock;
        this.startMs = startMs;
        judge = new Desk<>("judge", new Judge(startMs, harborOf(scenarios.getFirst())));
        if (scored) {
            scenarios.forEach(scenario -> scorings.add(new Scoring(scenario, startOf.applyAsLong(scenario))));
        }
        awakeAtMs = clock.millis();
        var _ = pulse.scheduleWithFixedDelay(this::noteAwake, PULSE_MS, PULSE_MS, TimeUnit.MILLISECONDS);
        recorder = new Recorder(judge, clock, List.copyOf(scorings));
        subject.watch(recorder);
        for (int coast = 0; coast < scenarios.size(); coast++) {
            Scenario scenario = scenarios.get(coast);
            List<Scoring> itsScoring = scored ? List.of(scorings.get(coast)) : List.of();
            coasts.add(play(scenario, startOf.applyAsLong(scenario), subject, tally, itsScoring));
        }
        var _ = timer.scheduleWithFixedDelay(
                () -> tidy(scenarios.getFirst()), TIDY_EVERY_S * 2, TIDY_EVERY_S, TimeUnit.SECONDS);
    }

    /** A box of 7 km, on whose edges the harbor's anchorages lie. */
    public static Bbox harborOf(Scenario scenario) {
        return Simulation.planeOf(scenario).boxAround(0, 0, HARBOR_HALF_SIDE_M);
    }

    /** How many of the first coasts' observations have had this answer so far. */
    public long count(Verdict verdict) {
        return count(tally, verdict);
    }

    /** The same for an {@link #addCoast added} coast. */
    public long count(Tally itsTally, Verdict verdict) {
        return judge.ask(_ -> itsTally.count(verdict));
    }

    /** Adds a coast that is judged but not scored, until the result is closed. Read its tally after the report. */
    public LiveSimulation addCoast(Scenario scenario, Inlet inlet, Tally itsTally) {
        return play(scenario, clock.millis() + LiveSimulation.SET_UP_MS, inlet, itsTally, List.of());
    }

    /**
     * Before the start: about how many observations are read back at the end.
     *
     * @param all the coasts that the cluster is sent, other checkers' included
     */
    public void readBackAtMost(long observations, List<Scenario> all) {
        double rate = all.stream().mapToDouble(Scenario::ordinaryRate).sum();
        judge.post(judged -> judged.readBack().limitTo(observations, rate));
    }

    public long elapsedMs() {
        return clock.millis() - startMs;
    }

    public Recorder recorder() {
        return recorder;
    }

    /**
     * Stops sending, waits for what is under way, and gives the verdict.
     *
     * @param healthy the seconds of the run in which a majority of nodes was healthy
     */
    public Report finish(IntPredicate healthy) throws InterruptedException {
        return finish(healthy, UPDATES_DUE_MS);
    }

    /** What is saved, and still not listed {@code drainMs} after the last answer, counts as lost. */
    public Report finish(IntPredicate healthy, long drainMs) throws InterruptedException {
        timer.shutdownNow();
        coasts.forEach(LiveSimulation::close);
        long lengthMs = elapsedMs();
        if (!await(() -> unanswered.get() == 0, ANSWERS_DUE_MS)) {
            recorder.breach(Breach.NO_SERVICE, unanswered + " packets were never answered");
        }
        await(() -> judge.ask(Judge::allSavedAreSeen), drainMs);
        // An observation that is applied twice, or despite its refusal, needs time to show.
        Thread.sleep(1_500);
        recorder.excuseTiedStreamsSilentFor(UPDATES_DUE_MS / 2);
        subject.leave();
        subject.close();
        readBack();
        List<Score> scores = scorings.stream().map(Scoring::score).toList();
        scores.forEach(this::reportLongDoubles);
        if (judge.ask(_ -> tally.count(Verdict.SAVED)) == 0) {
            recorder.breach(Breach.NO_SERVICE, "nothing was saved");
        }
        noteAwake();
        long lagMs = coasts.stream().mapToLong(LiveSimulation::worstLagMs).max().orElse(0);
        return judge.ask(judged -> new Report(
                lengthMs,
                judged.finish(healthy),
                tally,
                judged.witnesses(),
                judged.screens(),
                recorder.reads(),
                judged.readBack().compared(),
                scores,
                lagMs));
    }

    @Override
    public void close() {
        pulse.shutdownNow();
        timer.shutdownNow();
        coasts.forEach(LiveSimulation::close);
        scorings.forEach(Scoring::close);
        judge.close();
    }

    private LiveSimulation play(Scenario scenario, long fromMs, Inlet inlet, Tally itsTally, List<Scoring> scored) {
        return new LiveSimulation(
                scenario,
                fromMs,
                clock,
                packet -> {
                    scored.forEach(scoring -> scoring.sent(packet));
                    send(inlet, packet.rows(), packet.sendMs(), itsTally);
                },
                truth -> scored.forEach(scoring -> scoring.sample(truth)));
    }

    /** Latency counts from when the packet was due, so a sender that is held up cannot hide the wait. */
    private void send(Inlet inlet, Observations rows, long dueMs, Tally itsTally) {
        judge.post(judged -> judged.sent(rows, dueMs, itsTally));
        unanswered.incrementAndGet();
        var _ = inlet.send(rows).whenComplete((verdicts, failure) -> {
            long nowMs = clock.millis();
            if (failure != null) {
                recorder.breach(Breach.NO_SERVICE, "sending failed: " + failure.getMessage());
            }
            judge.post(judged -> judged.answered(rows, failure == null ? verdicts : _ -> null, dueMs, nowMs, itsTally));
            unanswered.decrementAndGet();
        });
    }

    private void readBack() throws InterruptedException {
        try {
            subject.readBack(
                            judge.ask(judged -> judged.readBack().spans()),
                            page -> judge.post(judged -> judged.readBack().stored(page)))
                    .ifPresent(oldestMs -> judge.post(judged -> judged.readBack()
                            .finishedReading(Math.min(oldestMs, clock.millis() - STORED_AT_LEAST_MS))));
        } catch (IOException e) {
            recorder.breach(Breach.NO_SERVICE, "observations could not be read back: " + e.getMessage());
        }
    }

    /** A pulse that is missed shows that this whole process stood still. */
    private synchronized void noteAwake() {
        long dueMs = awakeAtMs + PULSE_MS;
        long nowMs = clock.millis();
        awakeAtMs = nowMs;
        if (nowMs - dueMs > PULSE_MS) {
            judge.post(judged -> judged.stalled(dueMs, nowMs));
        }
    }

    private void tidy(Scenario scenario) {
        long nowMs = clock.millis();
        recorder.excuseTiedStreamsSilentFor(CURSOR_HELD_MS);
        judge.post(judged -> judged.tidy(nowMs));
        if (nowMs > startMs) {
            sendStrays(scenario, nowMs);
        }
    }

    /** One report that is too old and one from the future, so that every run tests those refusals. */
    private void sendStrays(Scenario scenario, long nowMs) {
        var plane = Simulation.planeOf(scenario);
        var rows = new Observations(2);
        String sensor = SensorNames.of(scenario, "stray");
        rows.add(sensor, 2 * nowMs, nowMs - 35_000, plane.latE7(0, 0), plane.lonE7(0, 0));
        rows.add(sensor, 2 * nowMs + 1, nowMs + 600_000, plane.latE7(0, 0), plane.lonE7(0, 0));
        send(subject, rows, nowMs, tally);
    }

    private void reportLongDoubles(Score score) {
        score.longSpells()
                .forEach(spell -> judge.post(
                        judged -> judged.breach(Breach.SHOWN_TWICE, spell.toString(), startMs + spell.startMs())));
    }

    private boolean await(BooleanSupplier condition, long patienceMs) throws InterruptedException {
        long deadlineMs = clock.millis() + patienceMs;
        while (!condition.getAsBoolean()) {
            if (clock.millis() > deadlineMs) {
                return false;
            }
            Thread.sleep(100);
        }
        return true;
    }
}
