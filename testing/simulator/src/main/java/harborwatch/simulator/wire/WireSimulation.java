package harborwatch.simulator.wire;

import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.sensor.Packet;
import harborwatch.simulator.sensor.RadarSite;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A simulated coast whose ships and radars speak their real formats. Its other sensors are left out. */
public final class WireSimulation {
    /** Fits an Ethernet frame. */
    private static final int MAX_DATAGRAM_BYTES = 1400;
    /** Radars are numbered from SIC 1 under this SAC. */
    private static final int AREA_CODE = 7;

    /** Datagrams of whole messages, which can as well be written to a stream. */
    public record Output(List<byte[]> ais, List<byte[]> asterix) {}

    private final Simulation simulation;
    private final AisWire ais = new AisWire();
    private final Map<String, RadarWire> radars = new LinkedHashMap<>();

    public WireSimulation(Scenario scenario, long startMs) {
        simulation = new Simulation(scenario, startMs);
        for (RadarSite site : simulation.radarSites()) {
            radars.put(site.sensor(), new RadarWire(site, (AREA_CODE << 8) + radars.size() + 1, startMs));
        }
    }

    /** What is sent from the last call up to this time. */
    public Output advanceTo(long timeMs) {
        List<byte[]> sentences = new ArrayList<>();
        List<byte[]> blocks = new ArrayList<>();
        simulation.advanceTo(timeMs, packet -> encode(packet, sentences, blocks), _ -> {});
        radars.values().forEach(radar -> radar.turnTo(timeMs, blocks::add));
        return new Output(pack(sentences), pack(blocks));
    }

    private void encode(Packet packet, List<byte[]> sentences, List<byte[]> blocks) {
        RadarWire radar = radars.get(packet.sensor());
        // A resend is what a sender of our own format does when it gets no answer.
        if (packet.repeat()) {
            return;
        }
        if (radar == null) {
            ais.encode(packet.rows(), sentences::add);
        } else {
            radar.turnTo(packet.sendMs(), blocks::add);
            radar.encode(packet.rows(), blocks::add);
        }
    }

    private static List<byte[]> pack(List<byte[]> messages) {
        List<byte[]> datagrams = new ArrayList<>();
        var datagram = new ByteArrayOutputStream();
        for (byte[] message : messages) {
            if (datagram.size() + message.length > MAX_DATAGRAM_BYTES) {
                datagrams.add(datagram.toByteArray());
                datagram.reset();
            }
            datagram.writeBytes(message);
        }
        if (datagram.size() > 0) {
            datagrams.add(datagram.toByteArray());
        }
        return datagrams;
    }
}
