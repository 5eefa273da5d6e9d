package harborwatch.model;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Ids without their reports, for asking whether they are saved. Each <em>word</em> is a bitmap of 64 neighbouring numbers, so
 * a sensor that counts up takes about two bits a report. The set also says in which {@link Thinning#areaOf areas} the reports lie, so
 * that only their owners need be asked. Any threads may read one that no longer changes.
 */
public final class ObservationIds {
    /** The type of a body that holds {@link #write}'s bytes. */
    public static final String TYPE = "application/vnd.harborwatch.ids";

    /** One sensor's numbers. */
    public static final class Numbers {
        /** By a number without its low six bits. */
        private final Long2LongOpenHashMap bitsByWord = new Long2LongOpenHashMap(2);

        private long lowestWord = Long.MAX_VALUE;
        private long highestWord = -1;

        public Long2LongMap bitsByWord() {
            return bitsByWord;
        }

        public boolean mayLieIn(long lowestSeq, long highestSeq) {
            return lowestWord <= highestSeq >>> 6 && highestWord >= lowestSeq >>> 6;
        }
    }

    private final Map<String, Numbers> bySensor = new HashMap<>();
    private final IntSet areas = new IntOpenHashSet(0);
    private int words;

    public void add(String sensor, long seq) {
        add(sensor, seq >>> 6, 1L << seq);
    }

    public void add(String sensor, long word, long bits) {
        if (bits == 0) {
            return;
        }
        Numbers numbers = bySensor.computeIfAbsent(sensor, _ -> new Numbers());
        long before = numbers.bitsByWord.get(word);
        numbers.bitsByWord.put(word, before | bits);
        numbers.lowestWord = Math.min(numbers.lowestWord, word);
        numbers.highestWord = Math.max(numbers.highestWord, word);
        words += before == 0 ? 1 : 0;
    }

    public void addArea(int area) {
        areas.add(area);
    }

    /** Empty if the reports may lie anywhere. */
    public IntSet areas() {
        return areas;
    }

    /** Adds so many ids that count up. */
    public void addRun(String sensor, long firstSeq, int count) {
        for (int done = 0, inWord; done < count; done += inWord) {
            long seq = firstSeq + done;
            inWord = Math.min(count - done, Long.SIZE - (int) (seq & 63));
            add(sensor, seq >>> 6, -1L >>> -inWord << seq);
        }
    }

    /** Without their areas. */
    public void addAll(ObservationIds other) {
        other.bySensor.forEach((sensor, numbers) -> numbers.bitsByWord
                .long2LongEntrySet()
                .fastForEach(word -> add(sensor, word.getLongKey(), word.getLongValue())));
    }

    /** Those that the other has too. */
    public ObservationIds among(ObservationIds other) {
        var shared = new ObservationIds();
        bySensor.forEach((sensor, numbers) -> {
            Numbers others = other.of(sensor);
            if (others != null) {
                numbers.bitsByWord
                        .long2LongEntrySet()
                        .fastForEach(word -> shared.add(
                                sensor,
                                word.getLongKey(),
                                word.getLongValue() & others.bitsByWord.get(word.getLongKey())));
            }
        });
        return shared;
    }

    public boolean contains(String sensor, long seq) {
        Numbers numbers = of(sensor);
        return numbers != null && (numbers.bitsByWord.get(seq >>> 6) >>> seq & 1) != 0;
    }

    public @Nullable Numbers of(String sensor) {
        return bySensor.get(sensor);
    }

    public void keepSensors(Predicate<String> isKept) {
        bySensor.keySet().removeIf(isKept.negate());
        words = bySensor.values().stream()
                .mapToInt(numbers -> numbers.bitsByWord.size())
                .sum();
    }

    /** The measure of what the set costs to send and to look up. */
    public int words() {
        return words;
    }

    public boolean isEmpty() {
        return words == 0;
    }

    public ByteWriter write(ByteWriter out) {
        out.putVarint(bySensor.size());
        bySensor.forEach((sensor, numbers) -> {
            out.putString(sensor).putVarint(numbers.bitsByWord.size());
            numbers.bitsByWord
                    .long2LongEntrySet()
                    .fastForEach(word -> out.putVarint(word.getLongKey()).putLong(word.getLongValue()));
        });
        out.putVarint(areas().size());
        areas().forEach(out::putVarint);
        return out;
    }

    public static ObservationIds read(ByteReader in) {
        var ids = new ObservationIds();
        for (int sensors = in.getCount(); sensors > 0; sensors--) {
            String sensor = in.getString();
            for (int left = in.getCount(); left > 0; left--) {
                ids.add(sensor, in.getVarint(), in.getLong());
            }
        }
        for (int left = in.remaining() == 0 ? 0 : in.getCount(); left > 0; left--) {
            long area = in.getVarint();
            if (area < 0 || area >= Thinning.AREAS) {
                throw new FormatException("there is no area " + area);
            }
            ids.addArea((int) area);
        }
        return ids;
    }
}
