package harborwatch.tracking.track;

/** The part of a {@link Track} that only a run of its filter, or a late report, changes. */
public abstract sealed class Fitting extends Publication permits Doubts {
    public static final float USUAL_MISFIT = 2;

    public static final int LONGEST_RUN = 4;

    /** The recent mean of its plots' squared distances, which is 2 if the filter is right. */
    public float misfit = USUAL_MISFIT;

    /** The last residual, in standard deviations, and how well those of different sensors have agreed. */
    public float pullEast;

    public float pullNorth;

    public float pullAgreement;

    /** How many reports in a row that sensor has given it, up to a few. */
    public int sensorRun;

    /** When a late report last came, and how much they have added to its trail since that was refiltered. */
    public long lateAwakeMs = Long.MIN_VALUE;

    public float trailGain;

    /** What late reports say for its object having been there, as log odds. */
    public float lateEvidence;

    /** How many scans in a row have seen it in flight; see {@code Foresight}. */
    public int unbrokenScans;

    /** How often a sensor has seen it again, which a wrong idea of its speed does not survive. */
    public int repeats;

    public int repeatedMs;

    Fitting(int slot) {
        super(slot);
    }
}
