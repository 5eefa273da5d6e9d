package harborwatch.tracking.state;

import static java.lang.Float.floatToRawIntBits;
import static java.lang.Float.intBitsToFloat;

import harborwatch.tracking.geometry.Box;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.track.Track;
import java.util.Arrays;

/**
 * Two straight courses for each slot, its present one and that of its past, each with how far from it a report may lie.
 * A course is rewritten in place. The box under which the {@link BoxGrid} lists it has slack, and changes only when the
 * course leaves it: a ship at anchor is listed once.
 */
final class Listings {
    static final int PRESENT = 0;
    static final int PAST = 1;

    static final int LAT = 0;
    static final int LON = 1;
    static final int TIME = 2;
    static final int EAST_MPS = 3;
    static final int NORTH_MPS = 4;
    static final int REACH_M = 5;
    /** How fast the reach grows after the course's time, and up to what. */
    static final int SPREAD_MPS = 6;

    static final int MOST_REACH_M = 7;
    private static final int BOX_LAT = 8;
    private static final int BOX_LON = 9;
    /** Zero while it is not listed. */
    private static final int HALF_WIDTH_M = 10;

    private static final int HALF_HEIGHT_M = 11;
    static final int STRIDE = 12;

    private static final double SLACK_M = 12;
    private static final double SLACK_SHARE = 0.25;
    private static final double COURSE_AHEAD_M = 150;
    private static final double LEAST_AHEAD_S = 2;
    private static final double MOST_AHEAD_S = 30;
    private static final double LARGEST_M = 15_000;

    final BoxGrid grid = new BoxGrid();
    /** By number: twice the slot, plus the layer. */
    int[] words = new int[0];

    private final Offset offset = new Offset();
    private final Position centre = new Position();
    private final Box box = new Box();

    static int number(int slot, int layer) {
        return BoxGrid.LAYERS * slot + layer;
    }

    static int slotOf(int number) {
        return number >> 1;
    }

    void reserve(int slots) {
        words = Arrays.copyOf(words, number(slots, 0) * STRIDE);
    }

    boolean isListed(int number) {
        return words[number * STRIDE + HALF_WIDTH_M] != 0;
    }

    /** The low bits of the time at which the course is at its position. */
    int timeMs(int number) {
        return words[number * STRIDE + TIME];
    }

    int fetch(int slot) {
        int at = number(slot, PRESENT) * STRIDE;
        return words[at] + words[at + STRIDE] + words[at + 2 * STRIDE - 1];
    }

    /** Sets a course through a track's position. */
    void setCourse(int number, Track track, double eastMps, double northMps) {
        int at = number * STRIDE;
        words[at + LAT] = track.latE7;
        words[at + LON] = track.lonE7;
        words[at + TIME] = (int) track.timeMs;
        words[at + EAST_MPS] = floatToRawIntBits((float) eastMps);
        words[at + NORTH_MPS] = floatToRawIntBits((float) northMps);
        words[at + REACH_M] = floatToRawIntBits((float) track.echoM());
    }

    /** Call it once after {@link #setCourse}. It counts from beyond a long ship's echo. */
    void setReach(int number, double reachM, double spreadMps, double mostM) {
        int at = number * STRIDE;
        float echoM = Float.intBitsToFloat(words[at + REACH_M]);
        words[at + REACH_M] = floatToRawIntBits((float) reachM + echoM);
        words[at + SPREAD_MPS] = floatToRawIntBits((float) spreadMps);
        words[at + MOST_REACH_M] = floatToRawIntBits((float) mostM + echoM);
    }

    /**
     * Makes sure that a course is found between two moments, in seconds from its own time, with the reach that it has
     * at a third. A new box is made to last for {@code lastS} more. Returns for how many more seconds its box will do.
     */
    double cover(int number, double fromS, double toS, double reachedS, double lastS) {
        int at = number * STRIDE;
        double eastMps = real(at + EAST_MPS);
        double northMps = real(at + NORTH_MPS);
        double mostM = real(at + MOST_REACH_M);
        double reachM = Numbers.clamp(real(at + REACH_M) + real(at + SPREAD_MPS) * reachedS, 0, mostM);
        double spreadMps = reachM < mostM ? real(at + SPREAD_MPS) : 0;
        double growthM = Numbers.least(spreadMps * lastS, mostM - reachM);
        double halfS = (toS - fromS) / 2;
        double halfWidthM = Math.abs(eastMps) * halfS + reachM;
        double halfHeightM = Math.abs(northMps) * halfS + reachM;

        offset.between(words[at + BOX_LAT], words[at + BOX_LON], words[at + LAT], words[at + LON]);
        double east = offset.east + eastMps * (fromS + halfS);
        double north = offset.north + northMps * (fromS + halfS);
        double spareWidthM = words[at + HALF_WIDTH_M] - halfWidthM;
        double spareHeightM = words[at + HALF_HEIGHT_M] - halfHeightM;
        double runM = (Math.abs(eastMps) + Math.abs(northMps)) * lastS;
        boolean fits = Math.abs(east) < spareWidthM && Math.abs(north) < spareHeightM;
        if (fits && spareWidthM + spareHeightM < 2 * (reachM + growthM) + COURSE_AHEAD_M + runM) {
            return Numbers.least(
                    (spareWidthM - east * Math.copySign(1, eastMps)) / (Math.abs(eastMps) + 2 * spreadMps),
                    (spareHeightM - north * Math.copySign(1, northMps)) / (Math.abs(northMps) + 2 * spreadMps));
        }
        double speedMps = Math.sqrt(eastMps * eastMps + northMps * northMps);
        double aheadS = Numbers.clamp(COURSE_AHEAD_M / speedMps, LEAST_AHEAD_S, MOST_AHEAD_S) + lastS;
        double slackM = SLACK_M + SLACK_SHARE * reachM + growthM;
        double middleS = fromS + halfS + aheadS / 2;
        remove(number);
        centre.set(words[at + LAT], words[at + LON]).move(eastMps * middleS, northMps * middleS);
        words[at + BOX_LAT] = centre.latE7;
        words[at + BOX_LON] = centre.lonE7;
        words[at + HALF_WIDTH_M] =
                (int) Numbers.clamp(halfWidthM + Math.abs(eastMps) * aheadS / 2 + slackM, 1, LARGEST_M);
        words[at + HALF_HEIGHT_M] =
                (int) Numbers.clamp(halfHeightM + Math.abs(northMps) * aheadS / 2 + slackM, 1, LARGEST_M);
        list(number);
        if (grid.isCrowded()) {
            listAllAgain(0);
        }
        return reachM + slackM < mostM ? Numbers.least(aheadS, slackM / spreadMps) : aheadS;
    }

    void remove(int number) {
        if (isListed(number)) {
            grid.remove(number, boxOf(number), number & 1, levelOf(number));
            words[number * STRIDE + HALF_WIDTH_M] = 0;
        }
    }

    private void list(int number) {
        grid.add(number, boxOf(number), number & 1, levelOf(number));
    }

    void listAllAgain(int expectedBoxes) {
        grid.clearAndGrow(expectedBoxes);
        for (int number = 0; number < words.length / STRIDE; number++) {
            if (isListed(number)) {
                list(number);
            }
        }
    }

    private Box boxOf(int number) {
        int at = number * STRIDE;
        return box.around(
                words[at + BOX_LAT], words[at + BOX_LON], words[at + HALF_WIDTH_M], words[at + HALF_HEIGHT_M]);
    }

    private int levelOf(int number) {
        return BoxGrid.levelFor(words[number * STRIDE + HALF_WIDTH_M], words[number * STRIDE + HALF_HEIGHT_M]);
    }

    private float real(int at) {
        return intBitsToFloat(words[at]);
    }
}
