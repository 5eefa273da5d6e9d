package harborwatch.tracking.jipda;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Every track's state, side by side in one array. A track is known by the index of its first word. */
final class Store {
    static final int NONE = -1;

    // What a gate reads. Times are milliseconds from the tracker's start.
    static final int LAT = 0;
    static final int LON = 1;
    static final int TIME = 2;
    static final int U = 3;
    static final int V = 4;
    static final int XX = 5;
    static final int XY = 6;
    static final int YY = 7;
    static final int XU = 8;
    static final int XV = 9;
    static final int YU = 10;
    static final int YV = 11;
    static final int UU = 12;
    static final int UV = 13;
    static final int VV = 14;
    static final int NOISE = 15;
    /** The probability of lying still, and that model's offset and covariance. It is not run at zero. */
    static final int STILL = 16;

    static final int SX = 17;
    static final int SY = 18;
    static final int SXX = 19;
    static final int SXY = 20;
    static final int SYY = 21;
    /** The probability that the object exists. */
    static final int EXISTENCE = 22;

    static final int COLUMN = 23;
    /** For each of eight groups of sensors, which last saw the track, and when. */
    static final int SEEN = 24;

    static final int LOG_ODDS = 32;
    /** The evidence of the plots since the last review. */
    static final int CREDIT = 33;

    static final int AGILITY = 34;
    static final int HITS = 35;
    static final int ROW = 36;
    static final int STATE = 37;
    static final int KIND = 38;
    static final int ALT = 39;
    static final int ID = 40;
    static final int IDENTITY = 42;
    static final int VERSION = 44;
    static final int BIRTH = 45;
    static final int FIX_TIME = 46;
    static final int FINGERPRINT = 47;
    static final int FIXES = 48;
    static final int NEXT_HOLDER = 49;
    static final int STRIDE = 52;

    // Values of STATE.
    static final int FREE = 0;
    static final int NEW = 1;
    static final int LIVE = 2;
    static final int HIDDEN = 3;

    int[] words = new int[64 * STRIDE];
    int end;
    private final IntArrayList free = new IntArrayList();

    int add() {
        int track = free.isEmpty() ? (end += STRIDE) - STRIDE : free.popInt();
        if (end > words.length) {
            words = Arrays.copyOf(words, 2 * words.length);
        }
        Arrays.fill(words, track, track + STRIDE, 0);
        words[track + STATE] = NEW;
        words[track + ROW] = words[track + COLUMN] = words[track + NEXT_HOLDER] = NONE;
        set(track + ALT, Float.NaN);
        return track;
    }

    /** Call it only just before the grids are rebuilt, since they still list the track. */
    void remove(int track) {
        words[track + STATE] = FREE;
        free.add(track);
    }

    float get(int at) {
        return Float.intBitsToFloat(words[at]);
    }

    void set(int at, float value) {
        words[at] = Float.floatToRawIntBits(value);
    }

    long getLong(int at) {
        return (long) words[at] << 32 | Integer.toUnsignedLong(words[at + 1]);
    }

    void setLong(int at, long value) {
        words[at] = (int) (value >> 32);
        words[at + 1] = (int) value;
    }
}
