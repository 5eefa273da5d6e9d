package harborwatch.tracking.state;

/** Counts a tracker's {@link harborwatch.tracking.Work}. The prices leave out searches, which the index counts. */
public final class Meter {
    public static final int REPORT = 2_500;
    private static final int BIRTH = 3_000;
    /** Of the strays around a plot, for an object that is too fast for a new track. */
    public static final int RUN_SEARCH = 13_000;

    /** For a radar's turn. */
    public static final int VOTE = 10;

    public static final int REVIEW = 2_000;
    /** With what it costs the neighbour. */
    public static final int GHOST = 2_000;
    /** Of two tracks as one hull. */
    public static final int TRIAL = 30_000;

    public static final int SHOWING = 3_000;
    public static final int REFILTER = 6_000;
    /** Of a track that has been taken over or handed over. */
    public static final int READING = 5_000;

    private static final int INDEX_ENTRY = 3;

    private static final double BIRTHS_MEMORY_MS = 3_000;
    private static final int LEAST_SURGE = 300;
    private static final double NEWBORN_SHARE = 0.5;
    private static final double NEWLY_LIVE_SHARE = 0.12;

    private final TrackIndex index;
    private long work;
    private boolean isShort;
    private double births;
    private double firstShowings;
    private long fadedAwakeMs;
    private boolean isCoastNew;

    Meter(TrackIndex index) {
        this.index = index;
    }

    public void add(long more) {
        work += more;
    }

    public long total() {
        return work + INDEX_ENTRY * index.work();
    }

    public void noteBirth() {
        work += BIRTH;
        births++;
    }

    public void noteFirstShowing() {
        firstShowings++;
    }

    /** Call it at the start of each step. */
    public void review(int tracks, long awakeMs) {
        double kept = Math.exp((double) (fadedAwakeMs - awakeMs) / BIRTHS_MEMORY_MS);
        births *= kept;
        firstShowings *= kept;
        fadedAwakeMs = awakeMs;
        isCoastNew =
                births > LEAST_SURGE && (births > NEWBORN_SHARE * tracks || firstShowings > NEWLY_LIVE_SHARE * tracks);
    }

    /** True while many of the tracks were born, or first shown, in the last few seconds. Nearly every plot then looks like a stray. */
    public boolean isCoastNew() {
        return isCoastNew;
    }

    public void setShort(boolean isNowShort) {
        isShort = isNowShort;
    }

    /** True while steps use up their budgets, so that whatever can wait should. */
    public boolean isShort() {
        return isShort;
    }
}
