package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.ObservationIds;
import harborwatch.stream.commit.IdSet.Match;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/**
 * The sequence numbers of one group of an {@link IdSet}, each with its report's fingerprint. A run is a bitmap of up to
 * 64 neighbouring numbers that came in rising order. Runs are only ever appended, so a standby merges by copying. Only a
 * worker that meets a number below the highest builds the index.
 */
final class IdRuns {
    private static final int NO_RUN = -1;

    interface Visitor {
        void accept(long seq, long fingerprint);
    }

    // For each run: its numbers without their low six bits, the bitmap of those, and where its fingerprints begin.
    private long[] words = LongArrays.EMPTY_ARRAY;
    private long[] bitmaps = LongArrays.EMPTY_ARRAY;
    private int[] starts = IntArrays.EMPTY_ARRAY;
    private int runs;
    private long[] fingerprints = LongArrays.EMPTY_ARRAY;
    private int size;
    private long lowest = Long.MAX_VALUE;
    private long highest = -1;

    private @Nullable Long2IntOpenHashMap lastRunOfWord;
    private int[] earlierRunOfWord = IntArrays.EMPTY_ARRAY;
    private int indexedRuns;

    /** Empty, with room for about as many as another has. It takes over the arrays of a spare one, unless they are far off. */
    static IdRuns withRoomFor(IdRuns other, @Nullable IdRuns spare) {
        var ids = new IdRuns();
        if (spare != null && fits(spare.words.length, other.runs)) {
            ids.words = spare.words;
            ids.bitmaps = spare.bitmaps;
            ids.starts = spare.starts;
        } else {
            ids.words = new long[other.runs + other.runs / 4];
            ids.bitmaps = new long[ids.words.length];
            ids.starts = new int[ids.words.length];
        }
        ids.fingerprints = spare != null && fits(spare.fingerprints.length, other.size)
                ? spare.fingerprints
                : new long[other.size + other.size / 4];
        return ids;
    }

    private static boolean fits(int capacity, int expected) {
        return capacity >= expected && capacity <= 2 * expected + 64;
    }

    int size() {
        return size;
    }

    long lowest() {
        return lowest;
    }

    long highest() {
        return highest;
    }

    Match find(long seq, long fingerprint) {
        return seq > highest || seq < lowest ? Match.NEW : search(seq, fingerprint);
    }

    /** Adds to {@code found} those of a sensor's numbers that are here. It goes through the shorter of the two. */
    void findAmong(ObservationIds.Numbers sought, String sensor, ObservationIds found) {
        if (!sought.mayLieIn(lowest, highest)) {
            return;
        }
        Long2LongMap bitsByWord = sought.bitsByWord();
        if (runs <= bitsByWord.size()) {
            for (int run = 0; run < runs; run++) {
                found.add(sensor, words[run], bitmaps[run] & bitsByWord.get(words[run]));
            }
            return;
        }
        Long2IntOpenHashMap index = index();
        Long2LongMaps.fastForEach(bitsByWord, word -> {
            for (int run = index.get(word.getLongKey()); run != NO_RUN; run = earlierRunOfWord[run]) {
                found.add(sensor, words[run], bitmaps[run] & word.getLongValue());
            }
        });
    }

    void add(long seq, long fingerprint) {
        if (runs == 0 || words[runs - 1] != seq >>> 6 || bitmaps[runs - 1] >>> seq != 0) {
            addRun(seq >>> 6, 1L << seq, size);
        } else {
            bitmaps[runs - 1] |= 1L << seq;
            highest = Math.max(highest, seq);
        }
        if (size == fingerprints.length) {
            fingerprints = LongArrays.grow(fingerprints, size + 32);
        }
        fingerprints[size++] = fingerprint;
    }

    void addAll(IdRuns other) {
        for (int run = 0; run < other.runs; run++) {
            addRun(other.words[run], other.bitmaps[run], size + other.starts[run]);
        }
        fingerprints = LongArrays.grow(fingerprints, size + other.size);
        System.arraycopy(other.fingerprints, 0, fingerprints, size, other.size);
        size += other.size;
    }

    /** Only to be read. {@link #addAll} changes nothing that it sees. */
    IdRuns snapshot() {
        var copy = new IdRuns();
        copy.words = words;
        copy.bitmaps = bitmaps;
        copy.starts = starts;
        copy.runs = runs;
        copy.fingerprints = fingerprints;
        copy.size = size;
        copy.lowest = lowest;
        copy.highest = highest;
        return copy;
    }

    void forEach(Visitor visitor) {
        for (int run = 0; run < runs; run++) {
            int at = starts[run];
            for (long left = bitmaps[run]; left != 0; left &= left - 1) {
                visitor.accept(words[run] << 6 | Long.numberOfTrailingZeros(left), fingerprints[at++]);
            }
        }
    }

    void write(ByteWriter out) {
        out.putVarint(runs);
        for (int run = 0; run < runs; run++) {
            out.putVarint(words[run]).putLong(bitmaps[run]);
        }
        out.putLongs(fingerprints, size);
    }

    void addFrom(ByteReader in, int fingerprintBytes) {
        int end = size;
        for (int left = in.getCount(); left > 0; left--) {
            addRun(in.getVarint(), in.getLong(), end);
            end += Long.bitCount(bitmaps[runs - 1]);
        }
        fingerprints = LongArrays.grow(fingerprints, end);
        for (; size < end; size++) {
            fingerprints[size] = switch (fingerprintBytes) {
                case Long.BYTES -> in.getLong();
                case Integer.BYTES -> Integer.toUnsignedLong(in.getInt());
                default -> 0;
            };
        }
    }

    /** Two shards that share a base cell may each have saved a report under one number, so all its runs are tried. */
    private Match search(long seq, long fingerprint) {
        Match match = Match.NEW;
        for (int run = index().get(seq >>> 6); run != NO_RUN; run = earlierRunOfWord[run]) {
            if ((bitmaps[run] >>> seq & 1) != 0) {
                long saved = fingerprints[starts[run] + Long.bitCount(bitmaps[run] & ((1L << seq) - 1))];
                if (matches(saved, fingerprint)) {
                    return Match.REPEAT;
                }
                match = Match.REUSED;
            }
        }
        return match;
    }

    /** Releases before 0.8.0 kept only the low half, and those before 0.6.0 none. */
    private static boolean matches(long saved, long fingerprint) {
        return saved == fingerprint || saved == Integer.toUnsignedLong((int) fingerprint) || saved == 0;
    }

    private Long2IntOpenHashMap index() {
        Long2IntOpenHashMap index = lastRunOfWord;
        if (index == null) {
            index = new Long2IntOpenHashMap(runs);
            index.defaultReturnValue(NO_RUN);
            lastRunOfWord = index;
        }
        earlierRunOfWord = IntArrays.grow(earlierRunOfWord, runs);
        for (; indexedRuns < runs; indexedRuns++) {
            earlierRunOfWord[indexedRuns] = index.put(words[indexedRuns], indexedRuns);
        }
        return index;
    }

    private void addRun(long word, long bitmap, int start) {
        if (runs == words.length) {
            words = LongArrays.grow(words, runs + 4);
            bitmaps = LongArrays.ensureCapacity(bitmaps, words.length);
            starts = IntArrays.ensureCapacity(starts, words.length);
        }
        words[runs] = word;
        bitmaps[runs] = bitmap;
        starts[runs++] = start;
        lowest = Math.min(lowest, word << 6 | Long.numberOfTrailingZeros(bitmap));
        highest = Math.max(highest, word << 6 | (63 - Long.numberOfLeadingZeros(bitmap)));
    }
}
