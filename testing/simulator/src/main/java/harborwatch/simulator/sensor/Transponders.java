package harborwatch.simulator.sensor;

import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.simulator.scenario.Mishap;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.small.Pose;
import harborwatch.simulator.world.Coast;
import harborwatch.simulator.world.Craft;
import harborwatch.simulator.world.Plane;
import harborwatch.simulator.world.Plane.Point;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The objects that report themselves, and the receivers that hear them: about three for each transmission. */
final class Transponders implements Sensor {
    private static final long SEND_EVERY_MS = 100;
    private static final double RANGE_M = 24_000;
    private static final double RECEPTION = 0.92;

    private static final long[] RELAY_DELAYS_MS = {Mishap.START_MS, 120_000};
    private static final int FACTORY_IDENTITY_ONE_IN = 20;
    private static final long SECOND_TRANSPONDER_MS = 10_000;
    private static final long HUB_LAG_MS = 5_000;
    /** Added to the number of a ship that changes its MMSI. */
    private static final int RENUMBERED = 250_000;

    private final Feed.Context context;
    private final Scenario scenario;
    private final Plane plane;
    private final RandomGenerator random;
    private final List<Receiver> receivers = new ArrayList<>();
    private final List<Feed> stations;
    private final List<Relay> relays = new ArrayList<>();
    private final List<Relay> hubs = new ArrayList<>();
    private final Craft[] carriers;
    private final Habits[] habits;
    private final long[] nextFixMs;
    /** The carrier whose identity each one uses: nearly always itself. */
    private final int[] namesake;

    /** By object. They draw from a stream of their own, so the other reports stay as they are without them. */
    private final Map<Integer, Failing> failings = new HashMap<>();

    private long nextSendMs;

    private record Receiver(Feed feed, double x) {}

    private record Relay(Feed feed, long delayMs, Queue<Message> held) {}

    private record Message(int object, Kind kind, int namedAfter, Fix fix) {}

    private record Fix(
            long timeMs,
            double x,
            double y,
            double errorM,
            float speedMps,
            float courseDeg,
            float altM,
            float headingDeg,
            boolean isAtAnchor,
            Habits habits) {}

    Transponders(List<Craft> fleet, Feed.Context context) {
        this.context = context;
        scenario = context.scenario();
        plane = context.plane();
        random = context.random();
        int count = scenario.sensors().receivers();
        for (int index = 0; index < count; index++) {
            var feed = new Feed(String.format(Locale.ROOT, "ais-%02d", index + 1), false, context);
            receivers.add(new Receiver(
                    feed, ((index + 0.5) / count - 0.5) * scenario.traffic().lengthM()));
        }
        stations = scenario.hasRealEffects() ? List.of(new Feed("station", false, context)) : List.of();
        carriers = fleet.stream().filter(this::carriesTransponder).toArray(Craft[]::new);
        habits = Arrays.stream(carriers)
                .map(craft -> scenario.hasRealEffects()
                        ? Habits.draw(craft, random, context.streamOf(craft.id()))
                        : Habits.NONE)
                .toArray(Habits[]::new);
        nextFixMs = new long[carriers.length];
        namesake = new int[carriers.length];
        for (int carrier = 0; carrier < carriers.length; carrier++) {
            Craft craft = carriers[carrier];
            nextFixMs[carrier] =
                    context.startMs() + random.nextLong(intervalMs(craft, habits[carrier], context.startMs()));
            int other = random.nextInt(carriers.length);
            boolean borrows = random.nextDouble() < scenario.quirks().sharedIdentityShare();
            namesake[carrier] = borrows && carriers[other].kind() == craft.kind() ? other : carrier;
        }
        if (scenario.mishaps().contains(Mishap.FACTORY_IDENTITY)) {
            int[] ships = IntStream.range(0, carriers.length)
                    .filter(carrier ->
                            carrier % FACTORY_IDENTITY_ONE_IN == 0 && carriers[carrier].kind() == Kind.VESSEL)
                    .toArray();
            Arrays.stream(ships).forEach(ship -> namesake[ship] = ships[0]);
        }
        if (scenario.mishaps().contains(Mishap.LAGGING_RECEIVER) && count > 0) {
            hubs.add(new Relay(receivers.get(count / 2).feed(), HUB_LAG_MS, new ArrayDeque<>()));
        }
        if (scenario.mishaps().contains(Mishap.FAULTY_TRANSPONDERS)) {
            var own = new SplittableRandom(scenario.seed());
            for (Craft craft : carriers) {
                failings.put(craft.id(), new Failing(context.startMs() + Mishap.START_MS, own));
            }
        }
        if (scenario.mishaps().contains(Mishap.DELAYED_RELAYS)) {
            for (long delayMs : RELAY_DELAYS_MS) {
                var feed = new Feed("relay-" + (relays.size() + 1), false, context);
                relays.add(new Relay(feed, delayMs, new ArrayDeque<>()));
            }
        }
    }

    @Override
    public void observe(long nowMs) {
        if (nowMs < nextSendMs) {
            return;
        }
        nextSendMs = nowMs + SEND_EVERY_MS;
        for (int carrier = 0; carrier < carriers.length; carrier++) {
            while (nextFixMs[carrier] <= nowMs) {
                Craft craft = carriers[carrier];
                if (craft.isPresent(nextFixMs[carrier])) {
                    Fix fix = fix(craft, habits[carrier], nextFixMs[carrier]);
                    transmit(craft, carriers[namesake[carrier]].id() + (isRenamed(craft, fix) ? RENUMBERED : 0), fix);
                    holdOtherFrame(craft, carrier);
                    if (habits[carrier].hasSecondIdentity()) {
                        transmitAgain(craft, nextFixMs[carrier]);
                    }
                    transmitAsShipIfDue(craft, nextFixMs[carrier]);
                }
                nextFixMs[carrier] += intervalMs(craft, habits[carrier], nowMs);
            }
        }
        receivers.forEach(receiver -> receiver.feed().send(nowMs));
        stations.forEach(station -> station.send(nowMs));
        relays.forEach(relay -> passOn(relay, nowMs));
        hubs.forEach(hub -> passOn(hub, nowMs));
    }

    private boolean isRenamed(Craft craft, Fix fix) {
        Failing failing = failings.get(craft.id());
        return failing != null && craft.kind() == Kind.VESSEL && failing.isRenamedAt(fix.timeMs());
    }

    /** A flight sends more positions than any one receiver decodes. */
    private void holdOtherFrame(Craft craft, int carrier) {
        long timeMs = nextFixMs[carrier];
        if (craft.kind() != Kind.VESSEL && context.suffers(Mishap.LAGGING_RECEIVER, timeMs)) {
            Fix frame = fix(craft, habits[carrier], timeMs);
            var message = new Message(craft.id(), craft.kind(), carriers[namesake[carrier]].id(), frame);
            hubs.forEach(hub -> hub.held.add(message));
        }
    }

    private void transmitAsShipIfDue(Craft craft, long timeMs) {
        if (craft.kind() == Kind.AIRCRAFT
                && context.suffers(Mishap.SECOND_TRANSPONDERS, timeMs)
                && timeMs % SECOND_TRANSPONDER_MS < intervalMs(craft, Habits.NONE, timeMs)) {
            Feed feed = receivers.get(craft.id() % receivers.size()).feed();
            int row = report(
                    feed, timeMs, new Message(craft.id(), craft.kind(), craft.id(), fix(craft, Habits.NONE, timeMs)));
            feed.rows().identity[row] = Identities.vessel(scenario, craft.id());
        }
    }

    /** As a ground station's TIS-B shadows an aircraft, and as Remote ID runs beside a drone's telemetry. */
    private void transmitAgain(Craft craft, long timeMs) {
        Feed station = stations.getFirst();
        int row = report(
                station, timeMs, new Message(craft.id(), craft.kind(), craft.id(), fix(craft, Habits.NONE, timeMs)));
        station.rows().setIdentity(row, Identities.second(craft.kind(), scenario, craft.id()));
    }

    private void passOn(Relay relay, long nowMs) {
        while (!relay.held.isEmpty() && relay.held.element().fix.timeMs + relay.delayMs <= nowMs) {
            Message message = relay.held.remove();
            report(relay.feed, message.fix.timeMs + relay.delayMs, message);
        }
        relay.feed.send(nowMs);
    }

    private boolean carriesTransponder(Craft craft) {
        double share = scenario.sensors().transponderShare();
        return random.nextDouble()
                < (craft.kind() == Kind.VESSEL || scenario.hasRealEffects() ? share : Math.max(share, 0.8));
    }

    /** The reporting rates of transponders at sea, and of ADS-B and remote ID in the air. */
    private long intervalMs(Craft craft, Habits own, long nowMs) {
        Point velocity = craft.velocityAt(nowMs);
        double speedSquared = velocity.x() * velocity.x() + velocity.y() * velocity.y();
        int classAMs = speedSquared < 7.2 * 7.2 ? 10_000 : speedSquared < 11.8 * 11.8 ? 6_000 : 2_000;
        int underWayMs = own.isClassB() ? 30_000 : classAMs;
        int usualMs = craft.kind() != Kind.VESSEL ? 1_000 : craft.isAtAnchor() ? 180_000 : underWayMs;
        return Math.max(1, (long) (usualMs / scenario.sensors().tempo() / context.surgeAt(nowMs)));
    }

    private Fix fix(Craft craft, Habits own, long timeMs) {
        boolean wild = random.nextDouble() < scenario.quirks().wildFixShare();
        double dx = own.errorM() * random.nextGaussian();
        double dy = own.errorM() * random.nextGaussian();
        double errorM = Math.sqrt(dx * dx + dy * dy);
        double stretch = wild ? random.nextDouble(500, 5_000) / errorM : 1;
        double bowX = Math.sin(craft.headingAt(timeMs));
        double bowY = Math.cos(craft.headingAt(timeMs));
        double x = craft.xAt(timeMs) + dx * stretch + own.antennaAheadM() * bowX;
        double y = craft.yAt(timeMs) + dy * stretch + own.antennaAheadM() * bowY;
        float headingDeg = own.statesHeading() ? plane.bearingDeg(x, y, bowX, bowY) : Float.NaN;
        Point velocity = craft.velocityAt(timeMs);
        double vx = velocity.x() + 0.1 * random.nextGaussian();
        double vy = velocity.y() + 0.1 * random.nextGaussian();
        var sent = new Pose(x, y, vx, vy, 0);
        Failing failing = failings.get(craft.id());
        sent = failing == null || wild ? sent : failing.spoil(sent, timeMs);
        boolean isFalse = wild || (failing != null && failing.misplacesAt(timeMs));
        float speedMps = Math.round(sent.speedMps() * 10) / 10f;
        float altM = own.altimetry().measure(context.heightM(craft, timeMs), random.nextGaussian());
        return new Fix(
                timeMs,
                sent.x(),
                sent.y(),
                isFalse ? Double.NaN : errorM,
                speedMps,
                plane.bearingDeg(sent.x(), sent.y(), sent.vx(), sent.vy()),
                altM,
                headingDeg,
                craft.isAtAnchor(),
                own);
    }

    private void transmit(Craft craft, int namedAfter, Fix fix) {
        var message = new Message(craft.id(), craft.kind(), namedAfter, fix);
        if (craft.kind() == Kind.VESSEL) {
            relays.forEach(relay -> relay.held.add(message));
        }
        double dy = fix.y() - Coast.NEAR_SIDE_Y;
        for (Receiver receiver : receivers) {
            double dx = fix.x() - receiver.x();
            if (dx * dx + dy * dy < RANGE_M * RANGE_M && random.nextDouble() < RECEPTION) {
                report(receiver.feed(), fix.timeMs(), message);
            }
        }
    }

    private int report(Feed feed, long timeMs, Message message) {
        Fix fix = message.fix;
        int row = feed.report(timeMs, fix.x(), fix.y(), message.object, fix.errorM());
        feed.stateError(row, fix.habits.errorM());
        describe(feed.rows(), row, message.kind, message.namedAfter, fix);
        if (scenario.hasRealEffects()) {
            fix.habits.spoil(feed.rows(), row, fix.headingDeg, fix.isAtAnchor);
        }
        return row;
    }

    private void describe(Observations rows, int row, Kind kind, int namedAfter, Fix fix) {

        rows.speedMps[row] = fix.speedMps();
        rows.courseDeg[row] = fix.courseDeg();
        rows.kind[row] = kind.code();
        switch (kind) {
            case AIRCRAFT -> rows.identity[row] = Identities.aircraft(scenario, namedAfter);
            case DRONE -> rows.setIdentity(row, Identities.drone(scenario, namedAfter));
            case VESSEL, UNKNOWN -> rows.identity[row] = Identities.vessel(scenario, namedAfter);
        }
        if (kind != Kind.VESSEL) {
            fix.habits.altimetry().state(rows, row, fix.altM());
        }
    }
}
