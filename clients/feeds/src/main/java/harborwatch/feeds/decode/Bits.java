package harborwatch.feeds.decode;

/** A message of up to 1,536 bits, the first bit highest, as radio formats lay theirs out. */
public final class Bits {
    public static final int CAPACITY = 1536;

    private final long[] words = new long[CAPACITY / Long.SIZE + 1];
    private int length;

    public void clear() {
        length = 0;
        words[0] = 0;
    }

    public Bits copy() {
        var copy = new Bits();
        System.arraycopy(words, 0, copy.words, 0, words.length);
        copy.length = length;
        return copy;
    }

    public int length() {
        return length;
    }

    /** Appends the low {@code width} bits of a value, 1 to 63. The caller keeps within {@link #CAPACITY}. */
    public Bits append(long value, int width) {
        long aligned = value << -width;
        int word = length >>> 6;
        int used = length & 63;
        words[word] |= aligned >>> used;
        if (used + width >= Long.SIZE) {
            words[word + 1] = aligned << -used;
        }
        length += width;
        return this;
    }

    /** A field of 1 to 31 bits that lies within the length. */
    public int unsigned(int offset, int width) {
        return (int) (from(offset) >>> -width);
    }

    public int signed(int offset, int width) {
        return (int) (from(offset) >> -width);
    }

    /** Six-bit characters, as in AIS and Mode S: up to the first '@', without spaces at the ends. */
    public String text(int offset, int characters) {
        var text = new StringBuilder(characters);
        for (int at = offset; text.length() < characters && at + 6 <= length; at += 6) {
            int code = unsigned(at, 6);
            if (code == 0) {
                break;
            }
            text.append((char) (code < 32 ? code + 64 : code));
        }
        return text.toString().strip();
    }

    /** Appends upper-case text as {@link #text} reads it, padded with spaces. */
    public Bits appendText(String text, int characters) {
        for (int i = 0; i < characters; i++) {
            append(i < text.length() ? text.charAt(i) : ' ', 6);
        }
        return this;
    }

    private long from(int offset) {
        int word = offset >>> 6;
        int shift = offset & 63;
        return shift == 0 ? words[word] : words[word] << shift | words[word + 1] >>> -shift;
    }
}
