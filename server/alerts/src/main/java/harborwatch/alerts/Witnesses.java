package harborwatch.alerts;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Ordering;
import com.google.common.collect.Sets;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.alert.Signal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;

/** The sensors that have brought a case's calls, and what those show of each one's clock. */
final class Witnesses {
    private static final int MOST = 8;

    private static final int MOST_DATES = 8;

    /**
     * @param dates of its last call, and of some before that if its clock is fast, since their repeats may seem to be on time
     * @param leastLagMs its clock is no slower than this
     */
    private record Witness(ImmutableSortedSet<Long> dates, long leastLagMs) {
        Witness(long saidMs, long leastLagMs) {
            this(ImmutableSortedSet.of(saidMs), leastLagMs);
        }

        long saidMs() {
            return dates.last();
        }

        Witness and(Witness other) {
            long lagMs = Math.min(leastLagMs, other.leastLagMs);
            List<Long> newest =
                    Ordering.<Long>natural().greatestOf(Sets.union(dates, other.dates), lagMs == 0 ? MOST_DATES : 1);
            return new Witness(ImmutableSortedSet.copyOf(newest), lagMs);
        }

        boolean mayHave(long saidMs) {
            return dates.contains(saidMs) || (saidMs < dates.first() && (leastLagMs > 0 || dates.size() == MOST_DATES));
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
                && witness.saidMs() >= call.saidMs()
                && Case.isAhead(witness.saidMs(), nowMs) == Case.isAhead(call.saidMs(), nowMs);
    }

    /** The latest that a call can have been made, by the cluster's clock, whatever age it states. */
    long latestMs(Signal call, long nowMs) {
        Witness witness = bySensor.get(call.sensor());
        return witness == null ? nowMs : Math.min(nowMs, call.saidMs() + witness.leastLagMs);
    }

    /** True if the sensor has brought a call that it dates at this time of its own, or later. */
    boolean haveOneFrom(String sensor, long saidMs) {
        Witness witness = bySensor.get(sensor);
        return witness != null && witness.saidMs() >= saidMs;
    }

    /** False if its sensor has surely not brought this very call. */
    boolean mayHaveBrought(Signal call) {
        Witness witness = bySensor.get(call.sensor());
        return witness != null && witness.mayHave(call.saidMs());
    }

    /** The date of the last call of one of these sensors. */
    long lastOf(String sensor) {
        return Objects.requireNonNull(bySensor.get(sensor)).saidMs();
    }

    Set<String> sensors() {
        return bySensor.keySet();
    }

    void write(ByteWriter out) {
        bySensor.forEach((sensor, witness) -> witness.dates.forEach(
                saidMs -> out.putString(sensor).putLong(saidMs).putSignedVarint(witness.leastLagMs)));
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
