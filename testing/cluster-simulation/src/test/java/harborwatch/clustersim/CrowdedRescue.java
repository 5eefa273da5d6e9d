package harborwatch.clustersim;

import harborwatch.model.Cells;
import harborwatch.model.Emergency;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertCommand.Act;
import harborwatch.model.alert.AlertCommand.Action;
import harborwatch.model.alert.AlertCommand.Hear;
import harborwatch.model.alert.AlertOutcome;
import harborwatch.model.alert.AlertOutcome.Result;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Signal;
import harborwatch.stream.message.Message;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A random story of many casualties within a mile, on both sides of a shard's edge, told to real gateways, workers and trackers.
 * Officers and sensors call, resend, cancel and close, while shards fall silent and nodes die.
 */
final class CrowdedRescue {
    private static final String NAMESAKES = "mmsi:240000001";
    private static final String FERRY = "mmsi:240000002";
    private static final int E7_PER_METRE = 90;
    private static final int TURNS = 24;
    private static final List<Emergency> KINDS =
            List.of(Emergency.DISTRESS, Emergency.DISTRESS, Emergency.MAN_OVERBOARD, Emergency.NONE);

    private record Boat(@Nullable String identity, int northM) {}

    private static final List<Boat> BOATS = List.of(
            new Boat(NAMESAKES, -350),
            new Boat(NAMESAKES, 350),
            new Boat(FERRY, 800),
            new Boat(null, -700),
            new Boat(null, 1_200));

    private final SimulatedCluster cluster;
    private final Random random;
    private final CallLedger ledger;
    private final int edgeE7;
    private long lastSeq;
    private long saidMs;

    private CrowdedRescue(long seed) {
        cluster = new SimulatedCluster(seed, 3, 4, 30);
        random = new Random(cluster.random.nextLong());
        ledger = new CallLedger(cluster.record);
        edgeE7 = IntStream.iterate(100_000_000, latE7 -> latE7 + 100)
                .filter(latE7 -> shardAt(latE7) != shardAt(100_000_000))
                .findFirst()
                .orElseThrow();
    }

    /** Throws an error that begins with the rule that was broken. */
    static void run(long seed) {
        new CrowdedRescue(seed).tell(false);
    }

    /** The same, with a long calm at the end. */
    static void runLong(long seed) {
        new CrowdedRescue(seed).tell(true);
    }

    private void tell(boolean isLong) {
        cluster.sensors.stop();
        cluster.hosts.forEach(Host::start);
        cluster.scheduler.runFor(5_000);
        cluster.scheduler.every(1_000, () -> BOATS.forEach(boat -> cluster.sensors.send(fixOf(boat))));
        cluster.scheduler.runFor(12_000);
        for (int turn = 0; turn < TURNS; turn++) {
            // A sensor may date a whole batch alike.
            saidMs = turn > 0 && random.nextBoolean() ? saidMs : cluster.scheduler.nowMs();
            takeATurn("CALL " + turn + ".");
            cluster.scheduler.runFor(2_000);
            ledger.check();
        }
        cluster.scheduler.runFor(isLong ? 16 * 60_000 : 12_000);
        ledger.check();
    }

    private void takeATurn(String words) {
        Emergency kind = KINDS.get(random.nextInt(KINDS.size()));
        Boat boat = BOATS.get(random.nextInt(BOATS.size()));
        switch (random.nextInt(12)) {
            case 0, 1 -> call(signal(kind, officer(), null, anyPlace(), words, 0));
            case 2, 3, 4 -> call(signal(kind, officer(), boat.identity, placeAt(boat.northM), words, trackOf(boat)));
            case 5 -> call(signal(Emergency.MAN_OVERBOARD, officer(), FERRY, anyPlace(), words, 0));
            case 6 -> callInABatch(words);
            case 7 -> cancel(boat);
            case 8 -> ledger.any(random).ifPresent(call -> submitAmidFaults(new Hear(call, "token")));
            case 9 -> submit(new Hear(signal(Emergency.DISTRESS, "camera", null, anyPlace(), null, 0), "feed"));
            default -> ledger.anyActive(random).ifPresent(this::settle);
        }
    }

    private void call(Signal call) {
        submitAmidFaults(new Hear(call, "token"));
        ledger.add(call);
    }

    /** A raft and a ship that has no track, with nothing but their identities to tell their calls apart. */
    private void callInABatch(String words) {
        Signal raft = signal(Emergency.EPIRB, "satellite", null, placeAt(20_000 + 5_000 * ledger.size()), null, 0);
        submit(new Hear(raft, "feed"));
        call(signal(Emergency.EPIRB, "satellite", "uas:" + words.replace(' ', '-'), null, null, 0));
        ledger.activeAt(Objects.requireNonNull(raft.place())).ifPresent(alert -> act(Action.CLOSE, alert));
    }

    private void cancel(Boat boat) {
        long nowMs = cluster.scheduler.nowMs();
        Place place = boat.identity == null ? anyPlace() : placeAt(boat.northM);
        submit(new Hear(
                new Signal(
                        Signal.Type.CANCELLATION, Emergency.NONE, "camera", boat.identity, nowMs, nowMs, place, null),
                "feed"));
    }

    private void settle(Alert alert) {
        act(random.nextBoolean() ? Action.CLOSE : Action.ACKNOWLEDGE, alert);
    }

    private void act(Action action, Alert seen) {
        if (submit(new Act(action, seen.id(), seen.version(), "north", null)).result() == Result.DONE) {
            ledger.noteAction(action, seen);
        }
    }

    private void submitAmidFaults(Hear call) {
        switch (random.nextInt(5)) {
            case 0 -> {
                silenceAShard();
                submit(call);
            }
            case 1 -> {
                // Its sender has given up on the first try, which goes on.
                silenceAShard();
                var _ = gateway().router.alerts().submit(List.of(call));
                cluster.scheduler.runFor(random.nextInt(2_300, 2_900));
                cluster.isLost = _ -> false;
                submit(call);
            }
            case 2 -> {
                Host host = cluster.anyHost();
                host.kill();
                submit(call);
                host.start();
                cluster.scheduler.runFor(4_000);
            }
            default -> submit(call);
        }
        cluster.isLost = _ -> false;
    }

    private void silenceAShard() {
        int shard = shardAt(placeAt(random.nextBoolean() ? -100 : 100).latE7());
        cluster.isLost = message -> message instanceof Message.Ask ask && ask.shard() == shard;
    }

    /** Until it is answered. */
    private AlertOutcome submit(AlertCommand command) {
        for (int tries = 0; tries < 5; tries++) {
            var outcomes = gateway().router.alerts().submit(List.of(command));
            while (!outcomes.isDone()) {
                cluster.scheduler.runFor(100);
            }
            if (!outcomes.isCompletedExceptionally()) {
                return outcomes.resultNow().getFirst();
            }
        }
        throw new AssertionError("never answered: " + command);
    }

    private NodeProcess gateway() {
        List<NodeProcess> running = cluster.hosts.stream()
                .map(Host::process)
                .filter(Objects::nonNull)
                .toList();
        return running.get(random.nextInt(running.size()));
    }

    private Signal signal(
            Emergency kind,
            String sensor,
            @Nullable String identity,
            @Nullable Place place,
            @Nullable String words,
            long track) {
        Signal.Type type = kind == Emergency.NONE ? Signal.Type.MENTION : Signal.Type.CALL;
        return new Signal(type, kind, sensor, identity, saidMs, cluster.scheduler.nowMs(), place, words, track);
    }

    private String officer() {
        return Signal.OFFICER + (random.nextBoolean() ? "Anna" : "Boris");
    }

    private Place anyPlace() {
        return placeAt(random.nextInt(-900, 900));
    }

    private Place placeAt(int northM) {
        return new Place(edgeE7 + northM * E7_PER_METRE, 0, 200);
    }

    private int shardAt(int latE7) {
        return cluster.foundingCells.ownerOf(Cells.leafAt(latE7, 0));
    }

    private long trackOf(Boat boat) {
        TrackRows rows = cluster.record.tracks.rows();
        return IntStream.range(0, rows.size())
                .filter(row -> rows.isOnScreen(row))
                .filter(row -> Math.abs(rows.latE7(row) - placeAt(boat.northM).latE7()) < 20 * E7_PER_METRE)
                .mapToLong(rows::id)
                .findFirst()
                .orElseThrow(() -> new AssertionError(boat + " has no track"));
    }

    private Observations fixOf(Boat boat) {
        var fix = new Observations();
        String sensor = boat.identity == null ? "radar" : "ais";
        int row = fix.add(
                sensor,
                ++lastSeq,
                cluster.scheduler.nowMs(),
                placeAt(boat.northM).latE7(),
                0);
        fix.errM[row] = 5;
        if (boat.identity != null) {
            fix.setIdentity(row, boat.identity);
            fix.speedMps[row] = 0;
            fix.courseDeg[row] = 0;
        }
        return fix;
    }
}
