package harborwatch.api.ingest;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;

/**
 * Finds the ends of a body's lines, and in the same pass their signs of distress. This is all that touches every byte of a flood. It
 * reads copies in an array of words, since nodes that are short of CPU have only the quick compiler, which makes a word out of
 * bytes four times as slowly.
 */
final class LineEnds {
    private static final int BLOCK_WORDS = 512;
    private static final long ONES = 0x0101010101010101L;
    /** Shifted left by so many bytes, it has that number in its top byte. */
    private static final long BYTE_NUMBERS = 0x0001020304050607L;

    interface Listener {
        /** For each line in turn, the blank ones too. {@code end} is where its line break is, or the body ends. */
        void onLine(int from, int end, boolean hasSignOfDistress);
    }

    private final byte[] bytes;
    private final Listener listener;
    private int lineStart;
    private boolean hasSign;
    /** In one word, the top bit of each byte that {@link #examine} heeds, and of a few others. */
    private long marks;

    private LineEnds(byte[] bytes, Listener listener) {
        this.bytes = bytes;
        this.listener = listener;
    }

    static void find(byte[] bytes, Listener listener) {
        new LineEnds(bytes, listener).scan();
    }

    private void scan() {
        LongBuffer words = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
        long[] block = {};
        while (words.hasRemaining()) {
            int offset = Long.BYTES * words.position();
            int length = Math.min(BLOCK_WORDS, words.remaining());
            block = block.length == length ? block : new long[length];
            words.get(block);
            scan(block, offset);
        }
        for (int at = bytes.length & -Long.BYTES; at < bytes.length; at++) {
            examine(at);
        }
        if (lineStart < bytes.length) {
            listener.onLine(lineStart, bytes.length, hasSign);
        }
    }

    private void scan(long[] block, int offset) {
        for (int at = nextMarked(block, 0); at < block.length; at = nextMarked(block, at + 1)) {
            for (long left = marks; left != 0; left &= left - 1) {
                examine(offset + Long.BYTES * at + (int) ((((left & -left) >>> 7) * BYTE_NUMBERS) >>> 56));
            }
        }
    }

    /** Sets {@link #marks}. It calls nothing, so that its loop keeps all in registers. */
    private int nextMarked(long[] block, int from) {
        for (int at = from; at < block.length; at++) {
            long word = block[at];
            long found =
                    ((word ^ ('\n' * ONES)) - ONES) | ((word ^ ('y' * ONES)) - ONES) | ((word ^ ('\\' * ONES)) - ONES);
            if ((found & (ONES << 7)) != 0) {
                marks = found & (ONES << 7);
                return at;
            }
        }
        return block.length;
    }

    /**
     * A line of distress has an emergency, a beacon's identity, or an escape that could hide either. Both fields' names end in
     * a byte that lines seldom have.
     */
    private void examine(int at) {
        byte mark = bytes[at];
        if (mark == '\n') {
            listener.onLine(lineStart, at, hasSign);
            lineStart = at + 1;
            hasSign = false;
        } else if (mark == '\\') {
            hasSign |= has(at, "\\u00") && at + 4 < bytes.length && bytes[at + 4] >= '3' && bytes[at + 4] <= '7';
        } else if (mark == 'y' && at > 0 && has(at + 1, '"')) {
            hasSign |= isFieldOfDistress(at);
        }
    }

    private boolean isFieldOfDistress(int lastOfName) {
        int value = lastOfName + 2;
        while (value < bytes.length && (bytes[value] == ':' || (bytes[value] <= ' ' && bytes[value] != '\n'))) {
            value++;
        }
        return bytes[lastOfName - 1] == 'c' ? has(value, '"') && !has(value, "\"none\"") : mayBeABeacons(value + 1);
    }

    /** However it is spelt, its first digits are 97. */
    private boolean mayBeABeacons(int identity) {
        if (has(identity, 'i') || has(identity, 'u')) {
            return false;
        }
        int at = has(identity + 4, ':') ? identity + 5 : identity;
        while (at < bytes.length && bytes[at] != '"' && (bytes[at] < '0' || bytes[at] > '9')) {
            at++;
        }
        return has(at, "97");
    }

    private boolean has(int at, char letter) {
        return at < bytes.length && bytes[at] == letter;
    }

    private boolean has(int from, String text) {
        for (int i = 0; i < text.length(); i++) {
            if (!has(from + i, text.charAt(i))) {
                return false;
            }
        }
        return true;
    }
}
