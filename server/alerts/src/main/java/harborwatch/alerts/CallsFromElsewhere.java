package harborwatch.alerts;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.alert.QueryCodec;
import harborwatch.model.alert.Sighting;
import harborwatch.model.alert.Sighting.Match;
import harborwatch.model.alert.Signal;
import java.util.ArrayList;
import java.util.List;

/** A case's calls with no position, or from places at which no craft was known. Each may be from a namesake that has yet to be heard. */
final class CallsFromElsewhere {
    private static final int MOST = 4;

    /** The newest from each place. */
    private final List<Signal> calls = new ArrayList<>(0);

    void add(Signal call) {
        calls.removeIf(one -> isFromOnePlace(one, call) && one.madeMs() <= call.madeMs());
        if (calls.size() < MOST && calls.stream().noneMatch(one -> isFromOnePlace(one, call))) {
            calls.add(call);
        }
    }

    void addAll(CallsFromElsewhere others) {
        others.calls.forEach(this::add);
    }

    /** Forgets those from where the case's own craft can have been, as it is first found. */
    void explainBy(Sighting craft) {
        calls.removeIf(one -> one.sighting().match(craft) == Match.SAME);
    }

    List<Signal> all() {
        return List.copyOf(calls);
    }

    boolean isEmpty() {
        return calls.isEmpty();
    }

    void write(ByteWriter out) {
        calls.forEach(one -> out.putBlob(QueryCodec.encode(one)));
    }

    void read(ByteReader in) {
        while (in.remaining() > 0) {
            calls.add(QueryCodec.decodeSignal(in.getBlob()));
        }
    }

    private static boolean isFromOnePlace(Signal one, Signal other) {
        return (one.place() == null && other.place() == null) || one.sighting().match(other.sighting()) == Match.SAME;
    }
}
