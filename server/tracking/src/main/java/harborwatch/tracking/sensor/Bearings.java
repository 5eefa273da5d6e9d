package harborwatch.tracking.sensor;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Tiling;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

/** What is known of one sensor's bearings, and the sample of its plots by which the {@code Aligner} is to test them next. */
public final class Bearings {
    /** A sample takes one plot from a tile, or a crowd, in which any turn finds ships, would fill it. */
    private static final Tiling THINNED = new Tiling(15);

    private static final int MOST_SAMPLED = 256;
    private static final int MOST_SAMPLED_ROUTINELY = 48;
    private static final long SHORTEST_SAMPLE_MS = 2_000;
    private static final double SAMPLED_TURN = 0.8;
    /** A misaligned radar's scatter is learnt from the wrong tracks, and grows until any turn fits. */
    private static final double ROUGHEST_M = 30;
    /** Chance can give this much, so a turn that rests on less yields to plots that fit well unturned. */
    private static final double WEAK = 15;

    private static final int IS_TESTED = 1;
    private static final int IS_TURNED = 2;

    public record Sampled(int latE7, int lonE7, long timeMs, Measurement error, long takerId) {}

    public Alignment alignment = Alignment.NONE;
    /** Its plots have been seen to lie on ships. */
    public boolean isTested;
    /** The turn that the last test found, on too little evidence to be taken alone; else zero. */
    public double suspectedRad;

    /** The most that a test has said for the alignment, as a log likelihood ratio. */
    public double evidence;

    public int fruitlessTests;
    public long turnedAwakeMs = Long.MIN_VALUE;

    private final Offset scratch = new Offset();
    private List<Sampled> sample = new ArrayList<>(0);
    private LongSet tiles = new LongOpenHashSet(0);
    private long dueAwakeMs;
    private long firstMs;
    private long lastMs;
    private int offered;

    public boolean isTurned() {
        return !alignment.isNone();
    }

    /** A misaligned radar's plots fit its own tracks, however many they are. So only the ships' word counts. */
    boolean outranks(Bearings other) {
        return isTurned() ? evidence > other.evidence : other.evidence < WEAK && evidence > 2 * WEAK;
    }

    void correct(Report plot) {
        if (isTurned()) {
            alignment.correct(plot, scratch);
        }
    }

    public boolean isDue(long awakeMs) {
        return awakeMs >= dueAwakeMs;
    }

    /** Keeps an even sample of the corrected plots. */
    public void offer(Report plot) {
        if (plot.isLate() || plot.isAirborne()) {
            return;
        }
        firstMs = offered == 0 ? plot.timeMs : firstMs;
        lastMs = plot.timeMs;
        if (!tiles.add(THINNED.tileAt(plot.position.latE7, plot.position.lonE7))) {
            return;
        }
        int most = isTested ? MOST_SAMPLED_ROUTINELY : MOST_SAMPLED;
        int place = offered < most ? offered : Math.floorMod(HashCommon.mix(offered), offered + 1);
        offered++;
        if (place < most) {
            double share = plot.statesError || plot.isUnderRadar ? 1 : Math.min(1, square(ROUGHEST_M / plot.errorM));
            var error = new Measurement().spread(share * plot.error.ee, share * plot.error.en, share * plot.error.nn);
            var one = new Sampled(plot.position.latE7, plot.position.lonE7, plot.timeMs, error, plot.takerId);
            if (place == sample.size()) {
                sample.add(one);
            } else {
                sample.set(place, one);
            }
        }
    }

    public boolean hasSample(double periodMs) {
        return offered > 0 && Math.abs(lastMs - firstMs) >= Math.max(SHORTEST_SAMPLE_MS, SAMPLED_TURN * periodMs);
    }

    public List<Sampled> sample() {
        return sample;
    }

    /** Drops the sample, and begins the next one then. */
    public void restUntil(long awakeMs) {
        sample = new ArrayList<>(0);
        tiles = new LongOpenHashSet(0);
        offered = 0;
        dueAwakeMs = awakeMs;
    }

    void forget() {
        alignment = Alignment.NONE;
        isTested = false;
        suspectedRad = evidence = fruitlessTests = 0;
        restUntil(0);
    }

    /** Takes another tracker's account. */
    void adopt(Bearings theirs, long awakeMs) {
        turnedAwakeMs = theirs.isTurned() != isTurned() ? awakeMs : turnedAwakeMs;
        evidence = alignment.equals(theirs.alignment) ? Math.max(evidence, theirs.evidence) : theirs.evidence;
        alignment = theirs.alignment;
        isTested |= theirs.isTested;
        if (isTurned()) {
            suspectedRad = 0;
            restUntil(dueAwakeMs);
        }
    }

    void write(ByteWriter out) {
        out.putByte((isTested ? IS_TESTED : 0) | (isTurned() ? IS_TURNED : 0)).putFloat((float) evidence);
        if (isTurned()) {
            alignment.write(out);
        }
    }

    Bearings read(ByteReader in) {
        int flags = in.getByte();
        isTested = (flags & IS_TESTED) != 0;
        evidence = in.getFloat();
        if ((flags & IS_TURNED) != 0) {
            alignment = Alignment.read(in);
        }
        return this;
    }
}
