package harborwatch.feeds.decode;

import java.util.BitSet;

/**
 * Makes scans of the reports of a radar that tracks. Its numbers are soon used again, so they name no object. But two numbers in one
 * round are two objects, and a number that comes again begins the next round.
 */
public final class TargetNumbers {
    private final BitSet inRound = new BitSet();
    private long round;

    public long scanOf(int number) {
        if (inRound.get(number)) {
            inRound.clear();
            round++;
        }
        inRound.set(number);
        return round;
    }
}
