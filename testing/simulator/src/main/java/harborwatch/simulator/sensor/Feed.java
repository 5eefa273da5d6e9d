package harborwatch.simulator.sensor;

import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.simulator.scenario.Mishap;
import harborwatch.simulator.scenario.Quirks;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.world.Craft;
import harborwatch.simulator.world.Plane;
import harborwatch.simulator.world.Profile;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One sensor's clock, counter and link: it stamps reports, and decides when and how they are sent. */
final class Feed {
    private static final long STRAGGLERS_GATHER_MS = 500;
    private static final long SHUFFLE_MS = 900;
    private static final int PIECES = 3;

    private final String name;
    private final Quirks quirks;
    private final Plane plane;
    private final RandomGenerator random;
    private final Consumer<Packet> out;
    private final Weather weather;
    private final long clockErrorMs;
    private final long linkDelayMs;
    private final boolean statesErrors;
    private final boolean jumps;
    private final Draft fresh = new Draft();
    private final Draft stragglers = new Draft();
    private final Draft[] pieces;
    private long stragglersDueMs;
    private long nextSeq;

    /** What all the feeds of one simulation share. */
    record Context(Scenario scenario, Plane plane, long startMs, RandomGenerator random, Consumer<Packet> out) {
        /** How many times as often as usual the sensors report. */
        double surgeAt(long timeMs) {
            return scenario.sensors().surgeAt(timeMs - startMs);
        }

        /** A stream for one sensor or craft alone, so that what is drawn from it leaves all other reports as they are. */
        RandomGenerator streamOf(int key) {
            return new SplittableRandom(((scenario.seed() * 1_000_003 + scenario.coast()) << 32) + key).split();
        }

        /** Only with real effects do flights climb. */
        double heightM(Craft craft, long timeMs) {
            return scenario.hasRealEffects() && craft.kind() != Kind.VESSEL
                    ? Profile.draw(craft.altM(), streamOf(~craft.id())).heightAt(timeMs - startMs)
                    : craft.altM();
        }

        boolean suffers(Mishap mishap, long timeMs) {
            return scenario.suffers(mishap, timeMs - startMs);
        }
    }

    Feed(String name, boolean shuffles, Context context) {
        this.name = SensorNames.of(context.scenario(), name);
        quirks = context.scenario().quirks();
        plane = context.plane();
        random = context.random();
        out = context.out();
        weather = new Weather(context.scenario().storms(), context.startMs(), random);
        clockErrorMs = chance(quirks.wrongClockShare()) ? random.nextLong(-1000, 1001) : 0;
        linkDelayMs = random.nextLong(20, 400);
        statesErrors = !chance(quirks.noErrorShare());
        jumps = chance(quirks.jumpyShare());
        pieces = shuffles ? new Draft[] {new Draft(), new Draft(), new Draft()} : new Draft[] {new Draft()};
        // A sensor never reuses a number, so a later run must start beyond all that an earlier one reached.
        nextSeq = context.startMs() * 1_000;
    }

    String name() {
        return name;
    }

    /** The reports since the last {@link #send}, for the sensor to fill in. */
    Observations rows() {
        return fresh.rows;
    }

    /** Adds a report of something seen at (x, y), and returns its row. */
    int report(long timeMs, double x, double y, int object, double errorM) {
        int row = fresh.rows.add(name, nextSeq++, timeMs + clockErrorMs, plane.latE7(x, y), plane.lonE7(x, y));
        fresh.label(object, (float) errorM);
        return row;
    }

    boolean statesErrors() {
        return statesErrors;
    }

    void stateError(int row, double errM) {
        if (statesErrors) {
            fresh.rows.errM[row] = Math.round(errM * 10) / 10f;
        }
    }

    /** Half of the late reports are whole packets, and half are single reports. */
    void send(long nowMs) {
        boolean allLate = chance(quirks.lateShare() / 2);
        for (int row = 0; row < fresh.rows.size(); row++) {
            Draft piece = pieces[pieces.length == 1 ? 0 : random.nextInt(PIECES)];
            (chance(quirks.lateShare() / 2) ? stragglers : piece).add(fresh, row);
        }
        fresh.clear();
        for (Draft piece : pieces) {
            long jitterMs = random.nextLong(pieces.length == 1 ? 60 : SHUFFLE_MS);
            dispatch(piece, nowMs, allLate ? lateness() : linkDelayMs + jitterMs);
        }
        if (nowMs >= stragglersDueMs) {
            dispatch(stragglers, nowMs, lateness());
            stragglersDueMs = nowMs + STRAGGLERS_GATHER_MS;
        }
        if (jumps && chance(0.01)) {
            nextSeq += random.nextInt(100_000);
        }
    }

    private void dispatch(Draft draft, long nowMs, long delayMs) {
        if (draft.rows.size() == 0) {
            return;
        }
        Packet packet = draft.seal(Math.max(nowMs + delayMs, weather.sendTime(nowMs)));
        out.accept(packet);
        if (chance(quirks.repeatShare())) {
            long againMs = packet.sendMs() + random.nextLong(1, 20_000);
            out.accept(new Packet(againMs, packet.rows(), packet.objects(), packet.errorsM(), true));
        }
    }

    private long lateness() {
        return random.nextLong(1_000, 28_000);
    }

    private boolean chance(double probability) {
        return random.nextDouble() < probability;
    }
}
