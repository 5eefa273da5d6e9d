package harborwatch.model;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A growing table of track states, one fixed-size row each in one flat array. A row is at once the published
 * update, the changelog entry and all that a new worker needs to carry the track on.
 *
 * <pre>
 * word 0      id
 *      1      version (40 bits), status (8), kind (8), flags (8)
 *      2      {@link Condition} (16 bits), time (48)
 *      3      latitude, longitude
 *      4      velocity east, velocity north
 *      5      position error, altitude
 *      6      identity key
 *      7..10  the tracker's memo; word 7 of a merged track is the surviving track
 * </pre>
 *
 * <p>In a change, a memo of zeros means that the one before still serves.
 */
public final class TrackRows {
    public static final int MEMO_WORDS = 4;
    /** Another track claims the same identity. */
    public static final int FLAG_IDENTITY_CONFLICT = 1;
    /** Reports that were due have not come: the position is a prediction. */
    public static final int FLAG_COASTING = 2;
    /** On a tentative track: it is probably a real object, but not surely a distinct one. (The binary view uses 4.) */
    public static final int FLAG_UNCONFIRMED = 8;
    /** The track is or has been on the screens, so it has a history. Every later row must have this too. */
    public static final int FLAG_WAS_SHOWN = 16;
    /** A supervisor has set or cleared the identity. */
    public static final int FLAG_IDENTITY_CORRECTED = 32;
    /** It takes the reports of a track that a supervisor has removed, so that they start no other. */
    public static final int FLAG_SUPPRESSED = 64;
    /** The shard that the track came from has shown it at this time already, so the row is no new point of its trail. */
    public static final int FLAG_HANDED_OVER = 128;
    /** From this format on, the memo of a suppressed track begins with the id that was removed. */
    public static final int CORRECTED_MEMO = 2;
    /** The format of a suppressed track that is only kept for an undo. */
    public static final int RELIC_MEMO = 4;
    /** Among a casualty's flags in its memo: it has its identity from calls alone. */
    public static final int ONLY_CALLED = 2;
    /** Above those flags is the count of its alarms, which starts again from 1 after the most. */
    public static final int EPISODE_SHIFT = 3;

    public static final int MOST_EPISODE = 511;

    static final int ID = 0;
    static final int HEAD = 1;
    static final int TIME = 2;
    static final int POSITION = 3;
    static final int VELOCITY = 4;
    static final int ERROR_AND_ALTITUDE = 5;
    static final int IDENTITY = 6;
    static final int MEMO = 7;
    static final int WORDS = MEMO + MEMO_WORDS;
    static final int TIME_BITS = 48;
    private static final long TIME_MASK = (1L << TIME_BITS) - 1;

    private long[] words;

    /** Stale where the key needs none. */
    private @Nullable String[] identityText;

    private int size;

    public TrackRows() {
        this(16);
    }

    public TrackRows(int capacity) {
        words = new long[capacity * WORDS];
        identityText = new String[capacity];
    }

    /** A track id as clients see it. */
    public static String idText(long id) {
        return Long.toHexString(id);
    }

    /** The inverse of {@link #idText}; throws {@link IllegalArgumentException} for any other text. */
    public static long parseId(String text) {
        return HexFormat.fromHexDigitsToLong(text);
    }

    public int size() {
        return size;
    }

    public void clear() {
        size = 0;
    }

    /** Adds a row whose other fields are zero, and returns it. */
    public int add(long id) {
        int row = nextRow();
        Arrays.fill(words, row * WORDS, (row + 1) * WORDS, 0);
        words[row * WORDS + ID] = id;
        identityText[row] = null;
        return row;
    }

    /** Adds a copy of another table's row, and returns the new row. */
    public int add(TrackRows source, int sourceRow) {
        int row = nextRow();
        set(row, source, sourceRow);
        return row;
    }

    public void set(int row, TrackRows source, int sourceRow) {
        System.arraycopy(source.words, sourceRow * WORDS, words, row * WORDS, WORDS);
        identityText[row] = source.identityText[sourceRow];
    }

    /** Like {@link #set}, but keeps the memo if the change has none. */
    public void update(int row, TrackRows changes, int changedRow) {
        long[] from = changes.words;
        long[] to = words;
        int source = changedRow * WORDS;
        int target = row * WORDS;
        // Nothing of the old row is read, so the processor need not wait for it.
        for (int word = 0; word < MEMO; word++) {
            to[target + word] = from[source + word];
        }
        if (changes.hasMemo(changedRow)) {
            System.arraycopy(from, source + MEMO, to, target + MEMO, MEMO_WORDS);
        }
        if (Identity.needsText(from[source + IDENTITY])) {
            identityText[row] = changes.identityText[changedRow];
        }
    }

    /** Removes a row by moving the last row into its place. */
    public void removeBySwap(int row) {
        set(row, this, --size);
    }

    public TrackRows copy() {
        var copy = new TrackRows(0);
        copy.words = Arrays.copyOf(words, size * WORDS);
        copy.identityText = Arrays.copyOf(identityText, size);
        copy.size = size;
        return copy;
    }

    /** A copy for the first binary stream format, whose readers take the whole of word 2 for the time. */
    public TrackRows withoutConditions() {
        TrackRows copy = copy();
        for (int row = 0; row < size; row++) {
            copy.setCondition(row, Condition.NONE);
        }
        return copy;
    }

    public void setHead(int row, long version, Status status, Kind kind, int flags) {
        words[row * WORDS + HEAD] = head(version, status.ordinal(), kind.ordinal(), flags);
    }

    static long head(long version, int status, int kind, int flags) {
        return version << 24 | status << 16 | kind << 8 | flags;
    }

    /** The status, kind and flags together. */
    public int labels(int row) {
        return (int) words[row * WORDS + HEAD] & 0xffffff;
    }

    public void setPosition(int row, long timeMs, int latE7, int lonE7, float errM, float altM) {
        words[row * WORDS + TIME] = (words[row * WORDS + TIME] & ~TIME_MASK) | Math.clamp(timeMs, 0, TIME_MASK);
        words[row * WORDS + POSITION] = pair(latE7, lonE7);
        words[row * WORDS + ERROR_AND_ALTITUDE] = pair(Float.floatToRawIntBits(errM), Float.floatToRawIntBits(altM));
    }

    public void setCondition(int row, char condition) {
        words[row * WORDS + TIME] = (long) condition << TIME_BITS | time(row);
    }

    public void setVelocity(int row, float eastMps, float northMps) {
        words[row * WORDS + VELOCITY] = pair(Float.floatToRawIntBits(eastMps), Float.floatToRawIntBits(northMps));
    }

    public void setIdentity(int row, long key, @Nullable String unpackedText) {
        words[row * WORDS + IDENTITY] = key;
        identityText[row] = unpackedText;
    }

    public void setMemo(int row, int word, long value) {
        words[row * WORDS + MEMO + word] = value;
    }

    public void setMergedInto(int row, long survivor) {
        setMemo(row, 0, survivor);
    }

    public long id(int row) {
        return words[row * WORDS + ID];
    }

    public long version(int row) {
        return words[row * WORDS + HEAD] >>> 24;
    }

    public Status status(int row) {
        return Status.of((int) (words[row * WORDS + HEAD] >>> 16) & 0xff);
    }

    public Kind kind(int row) {
        return Kind.of((int) (words[row * WORDS + HEAD] >>> 8) & 0xff);
    }

    public int flags(int row) {
        return (int) words[row * WORDS + HEAD] & 0xff;
    }

    public boolean isUnconfirmed(int row) {
        return (flags(row) & FLAG_UNCONFIRMED) != 0;
    }

    /** True if screens draw the track as an object: it is live or unconfirmed. */
    public boolean isOnScreen(int row) {
        return isOnScreen(status(row), flags(row));
    }

    public static boolean isOnScreen(Status status, int flags) {
        return status == Status.LIVE || (flags & FLAG_UNCONFIRMED) != 0;
    }

    /** Before 0.5.0, only a bit of the first memo format told this. */
    public boolean wasEverShown(int row) {
        long inOldMemo = 1L << 39 | 1;
        return isOnScreen(row) || (flags(row) & FLAG_WAS_SHOWN) != 0 || (memo(row, 3) & (inOldMemo | 0xf)) == inOldMemo;
    }

    /** The moment that the position and velocity describe. */
    public long time(int row) {
        return words[row * WORDS + TIME] & TIME_MASK;
    }

    /** Packed as {@link Condition} says. */
    public char condition(int row) {
        return (char) (words[row * WORDS + TIME] >>> TIME_BITS);
    }

    public int latE7(int row) {
        return high(row, POSITION);
    }

    public int lonE7(int row) {
        return low(row, POSITION);
    }

    public float eastMps(int row) {
        return Float.intBitsToFloat(high(row, VELOCITY));
    }

    public float northMps(int row) {
        return Float.intBitsToFloat(low(row, VELOCITY));
    }

    public float errM(int row) {
        return Float.intBitsToFloat(high(row, ERROR_AND_ALTITUDE));
    }

    /** NaN if unknown. */
    public float altM(int row) {
        return Float.intBitsToFloat(low(row, ERROR_AND_ALTITUDE));
    }

    /** An {@link Identity} key. */
    public long identity(int row) {
        return words[row * WORDS + IDENTITY];
    }

    /** Set only where {@link Identity#needsText} holds. */
    public @Nullable String identityText(int row) {
        return Identity.needsText(identity(row)) ? identityText[row] : null;
    }

    public boolean hasMemo(int row) {
        return (memo(row, 0) | memo(row, 1) | memo(row, 2) | memo(row, 3)) != 0;
    }

    public long memo(int row, int word) {
        return words[row * WORDS + MEMO + word];
    }

    /** The id of the track whose reports a suppressed one has taken over, and else zero. */
    public long suppressedFor(int row) {
        return (flags(row) & FLAG_SUPPRESSED) != 0 && (memo(row, 3) & 0xf) >= CORRECTED_MEMO ? memo(row, 0) : 0;
    }

    /** True if the track shows an identity, or if its transponder sends that one while a supervisor has set another. */
    public boolean answersTo(int row, long key) {
        boolean keepsSent = (flags(row) & (FLAG_IDENTITY_CORRECTED | FLAG_SUPPRESSED)) == FLAG_IDENTITY_CORRECTED
                && (memo(row, 3) & 0xf) == CORRECTED_MEMO;
        return identity(row) == key || (keepsSent && memo(row, 0) == key);
    }

    /** True if the track has its identity from calls alone, so that it may be a wrong place of a ship that has another. */
    public boolean isOnlyCalled(int row) {
        return (alarmFlags(row) & ONLY_CALLED) != 0;
    }

    /** It changes when an alarm has ended and another begun. Zero for an alarm that an older release raised. */
    public int episode(int row) {
        return alarmFlags(row) >> EPISODE_SHIFT;
    }

    private int alarmFlags(int row) {
        boolean hasThem = (flags(row) & FLAG_SUPPRESSED) == 0 && (memo(row, 3) & 0xf) == CORRECTED_MEMO;
        return hasThem ? (char) (memo(row, 2) >>> Short.SIZE) : 0;
    }

    /** True if the track still takes the reports of an object that a supervisor has removed. */
    public boolean followsRemoved(int row) {
        return (flags(row) & FLAG_SUPPRESSED) != 0 && (memo(row, 3) & 0xf) != RELIC_MEMO;
    }

    /** A copy under other ids, in which a suppressed track names the new id of the track that it was merged into. */
    public TrackRows renumbered(LongUnaryOperator newIds) {
        TrackRows copy = copy();
        for (int row = 0; row < size(); row++) {
            copy.words[row * WORDS + ID] = newIds.applyAsLong(id(row));
            if (suppressedFor(row) != 0) {
                copy.setMemo(row, 1, newIds.applyAsLong(memo(row, 1)));
            }
        }
        return copy;
    }

    public long mergedInto(int row) {
        return memo(row, 0);
    }

    public void write(ByteWriter out) {
        writeTexts(out.putVarint(size).putLongs(words, size * WORDS));
    }

    public static TrackRows read(ByteReader in) {
        int size = in.getCount();
        var rows = new TrackRows(size);
        rows.size = size;
        in.getLongs(rows.words, size * WORDS);
        rows.readTexts(in);
        return rows;
    }

    /** Makes this a table of so many rows, whose {@link #words} the caller fills. */
    void overwrite(int rows) {
        if (rows > identityText.length) {
            int capacity = Math.max(rows, identityText.length * 3 / 2);
            words = new long[capacity * WORDS];
            identityText = new String[capacity];
        }
        size = rows;
    }

    long[] words() {
        return words;
    }

    void writeTexts(ByteWriter out) {
        TextColumn.writeSparse(out, this::identityText, size);
    }

    /** Also sets their keys. */
    void readTexts(ByteReader in) {
        TextColumn.readSparse(in, size, (text, row) -> setIdentity(row, Identity.keyOf(text), text));
    }

    private int nextRow() {
        if (size == identityText.length) {
            int capacity = Math.max(16, size * 2);
            words = Arrays.copyOf(words, capacity * WORDS);
            identityText = Arrays.copyOf(identityText, capacity);
        }
        return size++;
    }

    private int high(int row, int word) {
        return (int) (words[row * WORDS + word] >> 32);
    }

    private int low(int row, int word) {
        return (int) words[row * WORDS + word];
    }

    static long pair(int high, int low) {
        return (long) high << 32 | Integer.toUnsignedLong(low);
    }
}
