package harborwatch.simulator;

import harborwatch.simulator.scenario.Mishap;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.sensor.Packet;
import harborwatch.simulator.sensor.RadarSite;
import harborwatch.simulator.sensor.SensorNetwork;
import harborwatch.simulator.world.Coast;
import harborwatch.simulator.world.Plane;
import harborwatch.simulator.world.Truth;
import harborwatch.simulator.world.World;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * One coast and its sensors, in simulated time. The scenario and the start time decide all that it gives, however
 * the calls are spaced.
 */
public final class Simulation {
    private static final long STEP_MS = 20;

    private final World world;
    private final SensorNetwork sensors;
    private final PriorityQueue<Packet> unsent = new PriorityQueue<>(Comparator.comparingLong(Packet::sendMs));
    private long observedUntilMs;

    public Simulation(Scenario scenario, long startMs) {
        Plane plane = planeOf(scenario);
        var random = new SplittableRandom(scenario.seed() * 1_000_003 + scenario.coast());
        world = new World(scenario, plane, startMs, random.split());
        sensors = new SensorNetwork(scenario, plane, world, random.split(), packet -> {
            if (!scenario.suffers(Mishap.OUTAGE, packet.sendMs() - startMs)) {
                unsent.add(packet);
            }
        });
        observedUntilMs = startMs;
    }

    /** The plane in which a scenario's truth is given. */
    public static Plane planeOf(Scenario scenario) {
        return new Plane(Coast.siteOf(scenario.site(), scenario.coast()));
    }

    public List<RadarSite> radarSites() {
        return sensors.radarSites();
    }

    /**
     * Gives, in order of time, the packets that are sent up to and including {@code timeMs}, and the truth at each
     * whole second from the start.
     */
    public void advanceTo(long timeMs, Consumer<Packet> packets, Consumer<Truth> truths) {
        while (observedUntilMs + STEP_MS <= timeMs) {
            observedUntilMs += STEP_MS;
            sensors.observe(observedUntilMs);
            if (observedUntilMs == world.timeMs() + 1000) {
                release(observedUntilMs, packets);
                world.advanceOneSecond();
                truths.accept(world.truth());
            }
        }
        release(timeMs, packets);
    }

    private void release(long timeMs, Consumer<Packet> packets) {
        while (!unsent.isEmpty() && unsent.element().sendMs() <= timeMs) {
            packets.accept(unsent.remove());
        }
    }
}
