package harborwatch.tracking.sensor;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a tracker has learnt about its sensors, for the one that takes over its tracks. Without it, a biased radar's
 * plots would miss those tracks until the bias was found again, and would start a second track on each ship.
 */
public final class SensorSnapshot {
    public static final byte[] NONE = {};

    private static final int FORMAT = 1;
    private static final int MOST_BYTES = 256 << 10;
    private static final int MOST_LINK_BYTES = 32 << 10;

    private SensorSnapshot() {}

    public static byte[] write(Sensors sensors, long awakeMs) {
        return write(sensors.all().stream(), awakeMs);
    }

    /** Leaves out the sensors that are known to report only from other tiles, or each would spread to every tracker. */
    public static byte[] writeFor(LongSet tiles, Sensors sensors, long awakeMs) {
        return write(
                sensors.all().stream()
                        .filter(sensor -> sensor.patches.isEmpty()
                                || sensor.patches.keySet().longStream().anyMatch(tiles::contains)),
                awakeMs);
    }

    /** If not all fit, the sensors that have reported most come first. */
    private static byte[] write(Stream<Sensor> sensors, long awakeMs) {
        List<Sensor> known = sensors.filter(sensor -> sensor.residuals > 0)
                .sorted(Comparator.comparingLong(sensor -> -sensor.residuals))
                .toList();
        var out = new ByteWriter().putByte(FORMAT);
        for (int i = 0; i < known.size() && out.size() < MOST_BYTES; i++) {
            known.get(i).write(out.putString(known.get(i).name), awakeMs);
        }
        return known.isEmpty() ? NONE : out.toBytes();
    }

    /** Without these, a successor would take a slow link's reports for a backlog, and a late relay's for news. */
    public static byte[] writeLinks(Sensors sensors) {
        var out = new ByteWriter();
        for (Sensor sensor : sensors.all()) {
            if (out.size() < MOST_LINK_BYTES && !sensor.isSupervisor) {
                sensor.writeLink(out.putString(sensor.name));
            }
        }
        return out.toBytes();
    }

    public static void readLinks(byte[] links, Sensors sensors) {
        for (var in = new ByteReader(links); in.remaining() > 0; ) {
            sensors.named(in.getString()).readLink(in);
        }
    }

    /** Takes in each sensor of which the writer knew more than we do. */
    public static void read(byte[] sensorModels, Sensors sensors, long awakeMs) {
        if (sensorModels.length == 0) {
            return;
        }
        var in = new ByteReader(sensorModels).expectVersion("what was learnt about sensors", FORMAT);
        while (in.remaining() > 0) {
            Sensor ours = sensors.named(in.getString());
            var theirs = new Sensor(ours.name, ours.key);
            theirs.read(in, awakeMs);
            sensors.adopt(ours, theirs);
        }
    }
}
