package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A small outline of the saved ids that have expired: for each sensor, a few ranges of time and sequence number. It
 * covers every such id, and may cover others. Should log time step back, it keeps old reports from being applied again,
 * while a sensor's new ones pass, since they have other times or higher numbers.
 */
final class ExpiredIds {
    private static final int MAX_RANGES_PER_SENSOR = 4;
    private static final int MAX_SENSORS = 8_192;
    private static final long LONGEST_GAP_SLICES = 8;
    /** Stands for the sensors that have been silent longest, once there are too many. No sensor has this name. */
    private static final String ANY_SENSOR = "";

    /** All ends are included. */
    record Range(long firstSlice, long lastSlice, long lowestSeq, long highestSeq) {
        private boolean covers(long slice, long seq) {
            return slice >= firstSlice && slice <= lastSlice && seq >= lowestSeq && seq <= highestSeq;
        }

        private boolean adjoins(Range other) {
            return Math.max(firstSlice, other.firstSlice) - Math.min(lastSlice, other.lastSlice) <= LONGEST_GAP_SLICES;
        }

        private Range joinedWith(Range other) {
            return new Range(
                    Math.min(firstSlice, other.firstSlice),
                    Math.max(lastSlice, other.lastSlice),
                    Math.min(lowestSeq, other.lowestSeq),
                    Math.max(highestSeq, other.highestSeq));
        }
    }

    /** Each sensor's in order of time. */
    private final Map<String, List<Range>> bySensor = new HashMap<>();

    private long lastSlice = Long.MIN_VALUE;

    boolean isEmpty() {
        return bySensor.isEmpty();
    }

    boolean covers(String sensor, long slice, long seq) {
        return slice <= lastSlice && (rangesCover(sensor, slice, seq) || rangesCover(ANY_SENSOR, slice, seq));
    }

    void add(String sensor, Range range) {
        lastSlice = Math.max(lastSlice, range.lastSlice());
        List<Range> ranges = bySensor.computeIfAbsent(sensor, _ -> new ArrayList<>());
        Range joined = ranges.stream().filter(range::adjoins).reduce(range, Range::joinedWith);
        ranges.removeIf(range::adjoins);
        ranges.add(joined);
        ranges.sort(Comparator.comparingLong(Range::firstSlice));
        if (ranges.size() > MAX_RANGES_PER_SENSOR) {
            ranges.addFirst(ranges.removeFirst().joinedWith(ranges.removeFirst()));
        }
        if (bySensor.size() > MAX_SENSORS) {
            poolTheOlderHalf();
        }
    }

    void addAll(ExpiredIds other) {
        other.bySensor.forEach((sensor, ranges) -> ranges.forEach(range -> add(sensor, range)));
    }

    void write(ByteWriter out) {
        out.putVarint(bySensor.size());
        bySensor.forEach((sensor, ranges) -> {
            out.putString(sensor).putVarint(ranges.size());
            for (Range range : ranges) {
                out.putVarint(range.firstSlice()).putVarint(range.lastSlice());
                out.putVarint(range.lowestSeq()).putVarint(range.highestSeq());
            }
        });
    }

    void addFrom(ByteReader in) {
        for (int sensorsLeft = in.getCount(); sensorsLeft > 0; sensorsLeft--) {
            String sensor = in.getString();
            for (int rangesLeft = in.getCount(); rangesLeft > 0; rangesLeft--) {
                add(sensor, new Range(in.getVarint(), in.getVarint(), in.getVarint(), in.getVarint()));
            }
        }
    }

    private boolean rangesCover(String sensor, long slice, long seq) {
        return bySensor.getOrDefault(sensor, List.of()).stream().anyMatch(range -> range.covers(slice, seq));
    }

    private void poolTheOlderHalf() {
        List<String> older = bySensor.entrySet().stream()
                .filter(sensor -> !sensor.getKey().equals(ANY_SENSOR))
                .sorted(Comparator.comparingLong(
                        sensor -> sensor.getValue().getLast().lastSlice()))
                .limit(MAX_SENSORS / 2)
                .map(Map.Entry::getKey)
                .toList();
        older.stream()
                .flatMap(sensor -> Objects.requireNonNull(bySensor.remove(sensor)).stream())
                .toList()
                .forEach(range -> add(ANY_SENSOR, range));
    }
}
