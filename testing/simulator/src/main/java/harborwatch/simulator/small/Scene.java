package harborwatch.simulator.small;

import harborwatch.model.Observations;
import harborwatch.simulator.scenario.Site;
import harborwatch.simulator.small.Sighting.Worth;
import harborwatch.simulator.small.Transponder.Receiver;
import harborwatch.simulator.world.Plane;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** One place of a small world, with its craft and what its sensors report of them. */
public final class Scene {
    private final SmallWorld world;
    private final Dice dice;
    private final Plane plane;
    private final double spreadM;
    private final List<Body> bodies = new ArrayList<>();
    private final List<Sighting> sightings = new ArrayList<>();

    Scene(SmallWorld world, Dice dice, Site site, double spreadM) {
        this.world = world;
        this.dice = dice;
        this.spreadM = spreadM;
        plane = new Plane(site);
    }

    public Plane plane() {
        return plane;
    }

    public List<Body> bodies() {
        return bodies;
    }

    public List<Sighting> sightings() {
        return sightings;
    }

    double spreadM() {
        return spreadM;
    }

    long durationMs() {
        return world.durationMs();
    }

    Observations rows() {
        return world.rows();
    }

    int addRow(String sensor, long statedMs, int latE7, int lonE7) {
        return world.addRow(sensor, statedMs, latE7, lonE7);
    }

    void add(Sighting sighting) {
        sightings.add(sighting);
    }

    /** One that would run into an earlier one is not launched. */
    void launch(List<Build> builds) {
        var drawn = new ArrayList<Body>();
        for (int index = 0; index < builds.size(); index++) {
            Build build = builds.get(index);
            Dice own = dice.part(dice.name() + "craft-" + index);
            var body = new Body(own, build, build == Build.AIRCRAFT ? 3 * spreadM : spreadM, durationMs());
            if (drawn.stream().noneMatch(body::collidesWith)) {
                drawn.add(body);
                if (build.floats() && own.suffers(Effect.COMPANY)) {
                    var companion = new Body(own.part(own.name() + "b"), Build.BOAT, spreadM, durationMs());
                    companion.keepAlongside(body);
                    drawn.add(companion);
                }
            }
        }
        for (Body body : drawn) {
            if (world.includes(body.dice, body::describe)) {
                bodies.add(body);
            }
        }
    }

    void scan(Dice own, String sensor, boolean watchesAir, long fromMs, long untilMs) {
        var scanner = new Scanner(own, sensor, this, watchesAir);
        if (world.includes(own, scanner::describe)) {
            scanner.watch(bodies, fromMs, untilMs);
        }
    }

    void listen(int receiverCount) {
        var direct = new ArrayList<Receiver>();
        for (int index = 0; index < receiverCount; index++) {
            addReceiver(dice.name() + "receiver-" + index, 0, direct);
        }
        if (!direct.isEmpty() && dice.suffers(Effect.LAGGING_RECEIVER)) {
            long lagMs = (long) dice.of("hub").scale(2_000, 20_000);
            addReceiver(
                    dice.name() + "receiver-9", direct.getFirst().link().dice.name(), lagMs, direct);
        }
        var withRelay = new ArrayList<>(direct);
        if (!direct.isEmpty() && dice.suffers(Effect.LATE_RELAY)) {
            addReceiver(dice.name() + "relay", dice.of("lag").nextLong(45_000, 120_000), withRelay);
        }
        List<Body> named = bodies.stream().filter(body -> body.isNamed).toList();
        List<String> identities =
                named.stream().map(body -> identityOf(body, named)).toList();
        for (int index = 0; index < named.size(); index++) {
            Body body = named.get(index);
            String identity = identities.get(index);
            boolean isOwn = identities.indexOf(identity) == identities.lastIndexOf(identity)
                    && !body.dice.suffered().contains(Effect.ZERO_IDENTITY);
            Worth worth = identity.isEmpty() ? Worth.PLOT : isOwn ? Worth.FIX : Worth.DOUBTFUL_FIX;
            new Transponder(body, "transponder", identity, worth, this)
                    .transmit(body.build().floats() ? withRelay : direct);
            if (!body.build().floats() && body.dice.suffers(Effect.SECOND_IDENTITY)) {
                transmitAgain(body);
            }
        }
    }

    /** As a ground station's TIS-B shadows an aircraft, and as Remote ID runs beside a drone's telemetry. */
    private void transmitAgain(Body body) {
        String serial =
                String.format(Locale.ROOT, "%06x", body.dice.of("serial").nextInt(1 << 24));
        var receivers = new ArrayList<Receiver>();
        addReceiver(body.name() + "-station", 0, receivers);
        String identity = (body.build() == Build.AIRCRAFT ? "icao:~" : "uas:RID.") + serial;
        new Transponder(body, "second transponder", identity, Worth.FIX, this).transmit(receivers);
    }

    private void addReceiver(String name, long relayLagMs, List<Receiver> receivers) {
        addReceiver(name, name, relayLagMs, receivers);
    }

    private void addReceiver(String name, String sensor, long relayLagMs, List<Receiver> receivers) {
        Dice own = dice.part(name);
        Receiver receiver = Receiver.draw(own, sensor, this, relayLagMs);
        if (world.includes(own, () -> own.describe(receiver.link().delayMs() + " ms late"))) {
            receivers.add(receiver);
        }
    }

    private String identityOf(Body body, List<Body> named) {
        if (body.build().floats() && body.dice.suffers(Effect.ZERO_IDENTITY)) {
            return body.dice.of("zero").chance(0.5) ? "mmsi:000000000" : "";
        }
        Body first = named.stream()
                .filter(other -> other.build().kind == body.build().kind)
                .findFirst()
                .orElseThrow();
        boolean borrows = !first.equals(body)
                && (body.dice.suffers(Effect.SHARED_IDENTITY) || dice.suffers(Effect.PLACEHOLDER_IDENTITY));
        Body namesake = borrows ? first : body;
        return Transponder.identity(body.build(), namesake.dice.of("number").nextInt(1_000_000));
    }
}
