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

    void add(Signal call, long nowMs) {
        add(call.sensor(), new Witness(call.saidMs(), Math.max(0, nowMs - call.saidMs())));
    }

    void addAll(Witnesses others) {
        others.bySensor.forEach(this::add);
    }

    void clear() {
        bySensor.clear();
    }

    /** True if its sensor has brought this call before, or a later one by a clock that has not since gone back. */
    boolean haveBrought(Signal call, long nowMs) {
        Witness witness = bySensor.get(call.sensor());
        return witness != null
                && witness.saidMs >= call.saidMs()
                && Case.isAhead(witness.saidMs, nowMs) == Case.isAhead(call.saidMs(), nowMs);
    }

    /** The latest that a call can have been made, by the cluster's clock, whatever age it states. */
    long latestMs(Signal call, long nowMs) {
        Witness witness = bySensor.get(call.sensor());
        return witness == null ? nowMs : Math.min(nowMs, call.saidMs() + witness.leastLagMs);
    }

    /** True if the sensor has brought a call that it dates at this time of its own, or later. */
    boolean haveOneFrom(String sensor, long saidMs) {
        Witness witness = bySensor.get(sensor);
        return witness != null && witness.saidMs >= saidMs;
    }

    boolean areOnly(String sensor) {
        return bySensor.size() == 1 && bySensor.containsKey(sensor);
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
