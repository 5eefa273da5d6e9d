package harborwatch.history.gaps;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Verdict;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The periods of which a backup, or a cluster that was restored from it, may lack something.
 *
 * @param outages each from a backup to its restore, or from the end of what a log has kept to its next commit. Manifests of 0.7.0 have none.
 * @param stalls the newest periods in which a shard committed nothing, so that its part of the picture stood still. They lose
 *     nothing that was saved. Manifests before 0.10.0 have none.
 */
public record Gaps(List<Period> observations, List<Period> trails, List<Period> outages, List<Period> stalls) {
    public static final Gaps NONE = new Gaps(List.of(), List.of());

    /** What is saved is dated at most this long before, if it is forwarded across a takeover. */
    public static final long LATEST_MS = Verdict.LATE_AFTER_MS + 5_000;

    /** Longer than a takeover. By then the screens say that the picture is behind. */
    public static final long SHORTEST_STALL_MS = 5_000;

    private static final int MAX_STALLS = 500;
    private static final long WIPED_FROM = 1;

    public Gaps {
        observations = Period.union(observations.stream());
        trails = Period.union(trails.stream());
        outages = Period.union(Objects.requireNonNullElse(outages, List.<Period>of()).stream());
        stalls = Period.union(Objects.requireNonNullElse(stalls, List.<Period>of()).stream());
        stalls = stalls.subList(Math.max(0, stalls.size() - MAX_STALLS), stalls.size());
    }

    public Gaps(List<Period> observations, List<Period> trails) {
        this(observations, trails, List.of(), List.of());
    }

    public static Gaps inObservations(Period period) {
        return new Gaps(List.of(period), List.of());
    }

    public static Gaps inTrails(Period period) {
        return new Gaps(List.of(), List.of(period));
    }

    public static Gaps outage(Period period) {
        return new Gaps(List.of(), List.of(), List.of(period), List.of());
    }

    /** The outage of a log that was begun anew, since all copies of the one before were lost. */
    public static Gaps wipeUntil(long time) {
        return outage(new Period(WIPED_FROM, time - 1));
    }

    public Gaps withoutWipe() {
        return new Gaps(
                observations,
                trails,
                outages.stream().filter(outage -> outage.from() != WIPED_FROM).toList(),
                stalls);
    }

    public Gaps and(Gaps more) {
        return new Gaps(
                both(observations, more.observations),
                both(trails, more.trails),
                both(outages, more.outages),
                both(stalls, more.stalls));
    }

    /** What a read of observations lacks, if they are kept from a time on. */
    public Missing ofObservations(long keptFrom) {
        return missing(keptFrom, observations);
    }

    /**
     * A silent track is played back from an earlier minute, so a hole leaves the time after it in doubt too. No track
     * outlasts an outage.
     *
     * @param silenceMs the longest for which a track is shown with no report
     */
    public Missing ofTrails(long keptFrom, long silenceMs) {
        return missing(
                keptFrom,
                trails.stream()
                        .map(hole -> hole.from() == 0 ? hole : withDoubtAfter(hole, silenceMs))
                        .toList());
    }

    private Period withDoubtAfter(Period hole, long silenceMs) {
        long end = outages.stream()
                .filter(outage -> outage.to() >= hole.to())
                .mapToLong(outage -> outage.from() - 1)
                .reduce(hole.to() + silenceMs, Math::min);
        return new Period(hole.from(), Math.max(hole.to(), end));
    }

    /**
     * What one kind of read lacks.
     *
     * @param periods the first is all before what is kept
     * @param oldest nothing is missing from then on, except in an outage
     */
    public record Missing(List<Period> periods, long oldest) {}

    /** An outage does not move {@code oldest} past the whole backup, or a program that reads from there would find none of it. */
    private Missing missing(long keptFrom, List<Period> holes) {
        List<Period> others = both(List.of(Period.before(keptFrom)), holes);
        long end = Period.after(others);
        // Nor does one shard's wipe move it past what the others have.
        List<Period> all = both(others, withoutWipe().outages);
        // A report that was saved after the backup can be dated before it. The first period stays apart from the rest.
        List<Period> unkept = all.stream().filter(gap -> gap.from() == 0).toList();
        List<Period> later = Period.union(Stream.concat(
                        all.stream(),
                        outages.stream().map(outage -> new Period(outage.from() - LATEST_MS, outage.to())))
                .map(gap -> new Period(Math.max(gap.from(), Period.after(unkept)), gap.to())));
        return new Missing(
                Stream.concat(unkept.stream(), later.stream()).toList(),
                Period.after(all.stream().filter(gap -> gap.from() < end).toList()));
    }

    private static List<Period> both(List<Period> some, List<Period> more) {
        return Period.union(Stream.concat(some.stream(), more.stream()));
    }

    public void write(ByteWriter out) {
        Period.write(out, observations);
        Period.write(out, trails);
        Period.write(out, outages);
        Period.write(out, stalls);
    }

    public static Gaps read(ByteReader in) {
        return new Gaps(Period.read(in), Period.read(in), Period.read(in), Period.read(in));
    }
}
