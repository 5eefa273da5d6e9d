package harborwatch.checker.run;

import harborwatch.checker.promise.Breach;
import harborwatch.checker.promise.Extent;
import harborwatch.checker.promise.Judge;
import harborwatch.checker.promise.Witness;
import harborwatch.client.ViewListener;
import harborwatch.model.UpdateFrame.Updates;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** Takes what the clients receive, on any thread, stamps the time on it, and passes it to the judge. */
public final class Recorder {
    private final Desk<Judge> judge;
    private final InstantSource clock;
    private final List<Scoring> scorings;
    private final List<Testimony> testimonies = new CopyOnWriteArrayList<>();
    private final AtomicLong reads = new AtomicLong();

    /** What a stream's client can vouch for. */
    public enum Role {
        /** It may use any node, so it must hear everything. */
        FREE,
        /** It stays with one node, so it is excused while that node is long gone. */
        TIED,
        /** It reads some of the shards, so only the order of its updates is checked. */
        NARROWED,
        /** It hears everything from several narrowed streams, so only its lineage is checked. */
        RELAYED
    }

    /** One client's account of the update stream. */
    public final class Testimony {
        private final Witness witness;
        private final Role role;
        private final List<Scoring> scored;
        private volatile long lastHeardMs = clock.millis();

        private Testimony(Witness witness, Role role, List<Scoring> scored) {
            this.witness = witness;
            this.role = role;
            this.scored = scored;
        }

        /** A batch, once its cursor has come. */
        public void heard(List<Updates> batch) {
            long nowMs = clock.millis();
            lastHeardMs = nowMs;
            judge.post(judged -> batch.forEach(updates -> {
                if (role != Role.RELAYED) {
                    judged.checkOrder(witness, updates, nowMs);
                }
                if (role != Role.NARROWED) {
                    judged.checkLineage(witness, updates, nowMs);
                }
            }));
            scored.forEach(scoring -> batch.forEach(updates -> scoring.published(updates, nowMs)));
        }

        public long silentMs() {
            return clock.millis() - lastHeardMs;
        }

        /** The client had to start again from now. */
        public void lostPlace() {
            excuseUntil(clock.millis());
        }

        private void excuseUntil(long timeMs) {
            judge.post(judged -> judged.excuse(witness, timeMs));
        }
    }

    Recorder(Desk<Judge> judge, InstantSource clock, List<Scoring> scorings) {
        this.judge = judge;
        this.clock = clock;
        this.scorings = scorings;
    }

    /** The first stream is the one by which the picture and the promise on latency are judged. */
    public Testimony swearIn(String name, Role role) {
        Witness witness = judge.ask(judged -> judged.addWitness(name));
        var testimony = new Testimony(witness, role, testimonies.isEmpty() ? scorings : List.of());
        testimonies.add(testimony);
        if (role == Role.NARROWED) {
            testimony.excuseUntil(Long.MAX_VALUE);
        }
        return testimony;
    }

    public ViewListener newScreen(boolean isWholeCoast) {
        judge.post(judged -> judged.screens().addScreen(isWholeCoast));
        return new Screen(
                clock,
                (changes, bytes, nowMs) -> judge.post(judged -> judged.shown(isWholeCoast, changes, bytes, nowMs)));
    }

    /** See {@link Judge#seenSoFar}. */
    public Long2LongMap seenSoFar() {
        return judge.ask(Judge::seenSoFar);
    }

    /** See {@link Judge#pickTracks}. */
    public Long2LongMap pickTracks(int count) {
        return judge.ask(judged -> judged.pickTracks(count));
    }

    /** See {@link Judge#read}. */
    public void read(String reader, Long2LongMap seenBefore, Long2LongMap shown, Extent extent) {
        long nowMs = clock.millis();
        reads.incrementAndGet();
        judge.post(judged -> judged.read(reader, seenBefore, shown, extent, nowMs));
    }

    public void breach(Breach breach, String evidence) {
        long nowMs = clock.millis();
        judge.post(judged -> judged.breach(breach, evidence, nowMs));
    }

    public long nowMs() {
        return clock.millis();
    }

    long reads() {
        return reads.get();
    }

    void excuseTiedStreamsSilentFor(long silenceMs) {
        for (Testimony testimony : testimonies) {
            if (testimony.role == Role.TIED && testimony.silentMs() > silenceMs) {
                testimony.lostPlace();
            }
        }
    }
}
