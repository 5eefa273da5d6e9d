package harborwatch.simulator.small;

import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.NavStatus;
import harborwatch.model.Observations;
import harborwatch.model.Outline;
import harborwatch.simulator.small.Sighting.Quality;
import harborwatch.simulator.small.Sighting.Velocity;
import harborwatch.simulator.small.Sighting.Worth;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What a craft says of itself: AIS at the intervals of ITU-R M.1371, ADS-B, or a drone's telemetry. */
final class Transponder {
    private static final double KNOT_MPS = 1852 / 3600.0;
    private static final double WILD_SHARE = 0.03;

    private final Body body;
    private final Scene scene;
    private final String name;
    private final String identity;
    private final Worth worth;
    private final Dice noise;
    private final boolean isClassB;
    private final long flightIntervalMs;
    private final float statedErrorM;
    private final double trueErrorM;
    private final double antennaAheadM;
    private final boolean isThinned;
    private final boolean statesSpeed;
    private final boolean statesCourse;
    private final boolean statesHeading;
    private final boolean saysMoored;
    private final boolean goesWild;
    private final double velocityFactor;
    private final long frozenFromMs;
    /** Its dimensions come in another message, which is sent every six minutes. */
    private final long measuredFromMs;

    private final long renamedFromMs;
    private final @Nullable FixFault fault;

    /** A receiver, and what it does to the messages that it hears. A relay's lag is hidden in its stamps. */
    record Receiver(Link link, double reception, boolean wholeSeconds, long relayLagMs) {
        static Receiver draw(Dice dice, String sensor, Scene scene, long relayLagMs) {
            double reception = dice.nextDouble(0.7, 0.98);
            return new Receiver(
                    new Link(dice, sensor, scene),
                    dice.suffers(Effect.LOST_FIXES) ? reception : 1,
                    dice.suffers(Effect.WHOLE_SECONDS),
                    relayLagMs);
        }
    }

    private record Message(long timeMs, long intervalMs, Pose at, float altM, boolean isWild) {}

    /** An empty identity is one that the decoder has dropped. */
    Transponder(Body body, String name, String identity, Worth worth, Scene scene) {
        this.name = name;
        this.body = body;
        this.identity = identity;
        this.worth = worth;
        this.scene = scene;
        Dice dice = body.dice;
        Dice own = dice.of(name);
        boolean floats = body.build().floats();
        noise = own.of("noise");
        isClassB = own.chance(0.6) && body.build() == Build.BOAT;
        flightIntervalMs = (long) own.scale(500, body.build() == Build.DRONE ? 3_000 : 12_000);
        statedErrorM = (float) Math.rint(own.scale(4, body.build() == Build.AIRCRAFT ? 50 : 12));
        double errorM = statedErrorM * own.nextDouble(0.2, 1);
        double aheadM = body.lengthM() * own.nextDouble(-0.42, 0.35);
        double factor = new double[] {1 / KNOT_MPS, -1, 0}[own.nextInt(3)];
        long freezesMs = own.nextLong(scene.durationMs() / 2);
        long measuredMs = own.nextLong(-360_000, 360_000);
        measuredFromMs = floats && !dice.suffers(Effect.NO_DIMENSIONS) ? measuredMs : Long.MAX_VALUE;
        trueErrorM = floats && dice.suffers(Effect.SMOOTH_FIXES) ? 0 : errorM;
        antennaAheadM = floats && dice.suffers(Effect.ANTENNA_OFFSET) ? aheadM : 0;
        isThinned = floats && dice.suffers(Effect.THINNED);
        statesSpeed = !dice.suffers(Effect.NO_VELOCITY);
        statesCourse = statesSpeed && !dice.suffers(Effect.NO_COURSE);
        statesHeading = floats && !dice.suffers(Effect.NO_HEADING);
        saysMoored = floats && !isClassB && dice.suffers(Effect.WRONG_STATUS);
        goesWild = dice.suffers(Effect.WILD_FIXES);
        velocityFactor = statesSpeed && dice.suffers(Effect.WRONG_VELOCITY) ? factor : 1;
        boolean freezes = statesSpeed && (dice.suffers(Effect.FROZEN_VELOCITY) || dice.suffers(Effect.STUCK_VELOCITY));
        frozenFromMs = freezes ? freezesMs : Long.MAX_VALUE;
        Dice mishap = own.of("fault");
        long fromMs = body.fromMs + (long) ((scene.durationMs() - body.fromMs) * mishap.nextDouble(0.25, 0.6));
        long untilMs = fromMs + (long) (scene.durationMs() * mishap.nextDouble(0.2, 0.8));
        renamedFromMs = floats && !identity.isEmpty() && dice.suffers(Effect.NEW_IDENTITY) ? fromMs : Long.MAX_VALUE;
        FixFault.Sort sort = identity.isEmpty() ? null : faultOf(dice);
        fault = sort == null ? null : new FixFault(sort, fromMs, untilMs, mishap);
    }

    private static FixFault.@Nullable Sort faultOf(Dice dice) {
        if (dice.suffers(Effect.SPOOFED_FIXES)) {
            return FixFault.Sort.SPOOFED;
        }
        if (dice.suffers(Effect.FROZEN_FIXES)) {
            return FixFault.Sort.FROZEN;
        }
        return dice.suffers(Effect.DRIFTING_FIXES) ? FixFault.Sort.DRIFTING : null;
    }

    private static String scheme(Build build) {
        return build.floats() ? "mmsi:" : build == Build.AIRCRAFT ? "icao:" : "uas:";
    }

    static String identity(Build build, int number) {
        return scheme(build)
                + (build.floats() ? 240_000_000 + number : String.format(Locale.ROOT, "%06x", 0x460000 + number));
    }

    void transmit(List<Receiver> receivers) {
        List<Dice> lucks = receivers.stream()
                .map(receiver -> noise.of(receiver.link.dice.name()))
                .toList();
        long timeMs = noise.nextLong(Math.min(60_000, intervalMs(0)));
        while (timeMs < scene.durationMs()) {
            Message message = message(timeMs);
            for (int index = 0; index < receivers.size(); index++) {
                if (lucks.get(index).chance(receivers.get(index).reception) && body.isPresent(timeMs)) {
                    hear(message, receivers.get(index));
                }
            }
            timeMs += message.intervalMs;
        }
    }

    private Message message(long timeMs) {
        // A ship that gets under way does not wait out its three minutes.
        long intervalMs = intervalMs(timeMs);
        for (long waitedMs = 10_000; waitedMs < intervalMs; waitedMs += 10_000) {
            intervalMs = Math.max(waitedMs, Math.min(intervalMs, intervalMs(timeMs + waitedMs)));
        }
        Pose antenna = body.at(timeMs).aboard(antennaAheadM, 0);
        Pose stated = body.at(Math.min(timeMs, frozenFromMs));
        boolean isWild = noise.chance(WILD_SHARE) && goesWild;
        double wildM = noise.scale(500, 50_000);
        double errorM = isWild ? wildM : trueErrorM;
        var at = new Pose(
                antenna.x() + errorM * noise.nextGaussian(),
                antenna.y() + errorM * noise.nextGaussian(),
                stated.vx() * velocityFactor + trueErrorM / 100 * noise.nextGaussian(),
                stated.vy() * velocityFactor + trueErrorM / 100 * noise.nextGaussian(),
                antenna.headingRad());
        float altM = (float) Math.rint(body.altM + 5 * noise.nextGaussian());
        Pose sent = fault == null || isWild || !body.isPresent(timeMs) ? at : fault.spoil(at, timeMs);
        return new Message(timeMs, (long) (intervalMs * noise.nextDouble(0.9, 1.1)), sent, altM, isWild);
    }

    private long intervalMs(long timeMs) {
        if (!body.build().floats()) {
            return flightIntervalMs;
        }
        double knots = body.at(timeMs).speedMps() / KNOT_MPS;
        long classA = isMoored(timeMs) && knots < 3 ? 180_000 : knots < 14 ? 10_000 : knots < 23 ? 6_000 : 2_000;
        return Math.max(isThinned ? 60_000 : 0, !isClassB ? classA : knots < 2 ? 180_000 : 30_000);
    }

    private boolean isMoored(long timeMs) {
        return saysMoored
                || (body.habit != Voyage.Habit.SHUTTLES && body.at(timeMs).speedMps() < 0.01);
    }

    private void hear(Message message, Receiver receiver) {
        Link link = receiver.link;
        long seenMs = message.timeMs + receiver.relayLagMs;
        double offM = link.roundingM()
                + (receiver.wholeSeconds ? body.at(message.timeMs).speedMps() : 0);
        var quality = new Quality(name, message.intervalMs, statedErrorM, offM, velocity(message.timeMs));
        Body source = message.isWild ? null : body;
        boolean isFalse = message.isWild || (fault != null && fault.holdsAt(message.timeMs));
        Worth proves = isFalse || receiver.relayLagMs > 0 ? Worth.NOTHING : worth;
        long statedMs = receiver.wholeSeconds ? seenMs / 1000 * 1000 : seenMs;
        describe(link.rows(), link.report(seenMs, statedMs, message.at, source, proves, quality), message);
    }

    private Velocity velocity(long timeMs) {
        if (velocityFactor != 1 || timeMs > frozenFromMs) {
            return Velocity.FALSE;
        }
        return statesCourse ? Velocity.TRUE : Velocity.UNSTATED;
    }

    private void describe(Observations rows, int row, Message message) {
        Pose at = message.at;
        if (!identity.isEmpty()) {
            rows.setIdentity(row, message.timeMs < renamedFromMs ? identity : identity.replace("mmsi:2", "mmsi:3"));
        }
        rows.kind[row] = body.build().kind.code();
        rows.errM[row] = statedErrorM;
        if (statesSpeed) {
            rows.speedMps[row] = Math.round(at.speedMps() * 10) / 10f;
        }
        if (statesCourse) {
            rows.courseDeg[row] = scene.plane().bearingDeg(at.x(), at.y(), at.vx(), at.vy());
        }
        if (message.timeMs >= measuredFromMs) {
            int toBowM = (int) Math.round(body.lengthM() / 2 - antennaAheadM);
            int abeamM = (int) Math.round(body.beamM() / 2);
            rows.outline[row] = Outline.of(toBowM, (int) Math.round(body.lengthM()) - toBowM, abeamM, abeamM);
        }
        if (body.build().floats()) {
            float headingDeg =
                    scene.plane().bearingDeg(at.x(), at.y(), Math.sin(at.headingRad()), Math.cos(at.headingRad()));
            NavStatus status = isMoored(message.timeMs) ? NavStatus.MOORED : NavStatus.UNDER_WAY;
            rows.condition[row] = Condition.of(
                    Emergency.NONE, isClassB ? NavStatus.UNKNOWN : status, statesHeading ? headingDeg : Double.NaN);
        } else {
            rows.altM[row] = message.altM;
        }
    }
}
