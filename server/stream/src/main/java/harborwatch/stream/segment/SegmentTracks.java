package harborwatch.stream.segment;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * The last values of each track in the open segment, in a hash table whose entries lie beside their keys. The table has
 * left the cache by each step, and a map with an array of values beside it would cost three misses for one.
 */
final class SegmentTracks {
    /** The track's number in its lane, plus one. */
    static final int NUMBER = 1;

    private static final int KEY = 0;

    /** Replaced by {@link #reserve}. */
    long[] words = new long[64 * Fields.TRACK_WORDS];

    private int size;

    void clear() {
        Arrays.fill(words, 0);
        size = 0;
    }

    /** No entry moves while so many more are added. */
    void reserve(int more) {
        while (3L * (size + more) * Fields.TRACK_WORDS > 2L * words.length) {
            long[] old = words;
            words = new long[2 * old.length];
            size = 0;
            for (int at = 0; at < old.length; at += Fields.TRACK_WORDS) {
                if (old[at + KEY] != 0) {
                    System.arraycopy(old, at, words, find(old[at + KEY]), Fields.TRACK_WORDS);
                }
            }
        }
    }

    /** Where the search for a key starts, and mostly ends. */
    int home(long key) {
        return ((int) HashCommon.mix(key) * Fields.TRACK_WORDS) & (words.length - 1);
    }

    /** Where a key's entry starts. A new one has only zeros beside its key, which must not be zero. */
    int find(long key) {
        int at = home(key);
        while (words[at + KEY] != key) {
            if (words[at + KEY] == 0) {
                words[at + KEY] = key;
                size++;
            } else {
                at = (at + Fields.TRACK_WORDS) & (words.length - 1);
            }
        }
        return at;
    }
}
