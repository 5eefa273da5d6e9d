package harborwatch.alerts;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.alert.Signal;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The sensors that have brought a case's calls, and what those show of each one's clock. */
final class Witnesses {
    private static final int MOST = 8;

    /** @param leastLagMs its clock is no slower than this */
    private record Witness(long saidMs, long leastLagMs) {
        Witness and(Witness other) {
            return new Witness(Math.max(saidMs, other.saidMs), Math.min(leastLagMs, other.leastLagMs));
        }
    }

    private final SequencedMap<String, Witness> bySensor = new LinkedHashMap<>();

    void add(Signal call) {
        add(call.sensor(), new Witness(call.saidMs(), call.latestMs() - call.saidMs()));
    }

    void addAll(Witnesses others) {
        others.bySensor.forEach(this::add);
    }

    boolean include(String sensor) {
        return bySensor.containsKey(sensor);
    }

    /** True if its sensor has brought this call before, or a later one. */
    boolean haveBrought(Signal call) {
        Witness witness = bySensor.get(call.sensor());
        return witness != null && witness.saidMs >= call.saidMs();
    }

    /** The latest that a call can have been made, by the cluster's clock. */
    long latestMs(Signal call) {
        Witness witness = bySensor.get(call.sensor());
        return witness == null ? call.latestMs() : Math.min(call.latestMs(), call.saidMs() + witness.leastLagMs);
    }

    /** True if one sensor has brought all the calls, and dates them before this time of its own. */
    boolean areAllBefore(String sensor, long saidMs) {
        Witness witness = bySensor.get(sensor);
        return witness != null && bySensor.size() == 1 && witness.saidMs < saidMs;
    }

    void write(ByteWriter out) {
        bySensor.forEach((sensor, witness) ->
                out.putString(sensor).putLong(witness.saidMs).putSignedVarint(witness.leastLagMs));
    }

    void read(ByteReader in) {
        while (in.remaining() > 0) {
            add(in.getString(), new Witness(in.getLong(), in.getSignedVarint()));
        }
    }

    private void add(String sensor, Witness witness) {
        bySensor.merge(sensor, witness, Witness::and);
        if (bySensor.size() > MOST) {
            var _ = bySensor.pollFirstEntry();
        }
    }
}
