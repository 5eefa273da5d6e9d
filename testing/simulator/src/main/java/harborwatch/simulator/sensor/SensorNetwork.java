package harborwatch.simulator.sensor;

import harborwatch.model.Kind;
import harborwatch.simulator.scenario.HotSpot;
import harborwatch.simulator.scenario.Mishap;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.world.Coast;
import harborwatch.simulator.world.Craft;
import harborwatch.simulator.world.Plane;
import harborwatch.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** All the sensors of one coast. Packets come out as they are made, which is before their send times. */
public final class SensorNetwork {
    private final List<Sensor> sensors = new ArrayList<>();
    private final List<RadarSite> radarSites = new ArrayList<>();

    public SensorNetwork(Scenario scenario, Plane plane, World world, RandomGenerator random, Consumer<Packet> out) {
        var context = new Feed.Context(scenario, plane, world.timeMs(), random, out);
        List<Craft> aircraft = ofKind(world, Kind.AIRCRAFT);
        int radars = scenario.sensors().radars();
        for (int index = 0; index < radars; index++) {
            String name = String.format(Locale.ROOT, "radar-%02d", index + 1);
            var radar = new Radar(name, Coast.station(index, radars), world, aircraft, context);
            sensors.add(radar);
            radarSites.add(radar.site());
        }
        sensors.add(new Transponders(world.fleet(), context));
        if (scenario.sensors().droneCameras()) {
            List<Craft> drones = ofKind(world, Kind.DRONE);
            for (int index = 0; index < drones.size(); index++) {
                var camera = new Camera(String.format(Locale.ROOT, "drone-%03d", index + 1), world, context);
                sensors.add(new Patrol(drones.get(index), camera, context));
            }
        }
        if (scenario.mishaps().contains(Mishap.COARSE_SENSOR)) {
            // Its own stream of numbers leaves the other sensors' reports as they are without it.
            var own = new SplittableRandom(scenario.seed());
            sensors.add(new CoarseSensor(world.fleet(), new Feed.Context(scenario, plane, world.timeMs(), own, out)));
        }
        HotSpot hotSpot = scenario.hotSpot();
        if (hotSpot != null) {
            sensors.add(new Survey(hotSpot, world, context));
        }
    }

    public List<RadarSite> radarSites() {
        return List.copyOf(radarSites);
    }

    public void observe(long nowMs) {
        for (Sensor sensor : sensors) {
            sensor.observe(nowMs);
        }
    }

    private static List<Craft> ofKind(World world, Kind kind) {
        return world.fleet().stream().filter(craft -> craft.kind() == kind).toList();
    }
}
