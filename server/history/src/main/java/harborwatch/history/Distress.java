package harborwatch.history;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A track's points from one time to another, both included, were in an emergency. A minute keeps only its last update's
 * condition, so each end may be up to a minute early.
 */
public record Distress(long track, Emergency emergency, long from, long to) {
    /** Of one minute's chunk. */
    static Optional<Distress> of(Chunk chunk) {
        Emergency emergency = Condition.emergency(chunk.last().condition(0));
        List<Point> points = chunk.points();
        return emergency == Emergency.NONE || points.isEmpty()
                ? Optional.empty()
                : Optional.of(new Distress(
                        chunk.id(),
                        emergency,
                        points.getFirst().time(),
                        points.getLast().time()));
    }

    /** By track and in order of time, with those of neighbouring minutes made one. */
    static Map<Long, List<Distress>> join(Stream<Distress> minutes) {
        var byTrack = new HashMap<Long, List<Distress>>();
        minutes.sorted(Comparator.comparingLong(Distress::from)).forEachOrdered(next -> {
            List<Distress> spells = byTrack.computeIfAbsent(next.track, _ -> new ArrayList<>());
            spells.add(
                    !spells.isEmpty() && spells.getLast().goesOnIn(next)
                            ? spells.removeLast().until(next.to)
                            : next);
        });
        return byTrack;
    }

    void write(ByteWriter out) {
        out.putLong(track).putByte(emergency.ordinal()).putLong(from).putLong(to);
    }

    static Distress read(ByteReader in) {
        return new Distress(in.getLong(), Emergency.values()[in.getByte()], in.getLong(), in.getLong());
    }

    private boolean goesOnIn(Distress next) {
        return emergency == next.emergency && Minute.of(next.from) <= Minute.of(to) + 1;
    }

    private Distress until(long time) {
        return new Distress(track, emergency, from, Math.max(to, time));
    }
}
