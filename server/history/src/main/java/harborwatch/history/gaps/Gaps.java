package harborwatch.history.gaps;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/** The periods of which a backup, or a cluster that was restored from it, may lack something. */
public record Gaps(List<Period> observations, List<Period> trails) {
    public static final Gaps NONE = new Gaps(List.of(), List.of());

    public Gaps {
        observations = Period.union(observations.stream());
        trails = Period.union(trails.stream());
    }

    public static Gaps inObservations(Period period) {
        return new Gaps(List.of(period), List.of());
    }

    public static Gaps inTrails(Period period) {
        return new Gaps(List.of(), List.of(period));
    }

    public Gaps and(Gaps more) {
        return new Gaps(
                Stream.concat(observations.stream(), more.observations.stream()).toList(),
                Stream.concat(trails.stream(), more.trails.stream()).toList());
    }

    public void write(ByteWriter out) {
        Period.write(out, observations);
        Period.write(out, trails);
    }

    public static Gaps read(ByteReader in) {
        return new Gaps(Period.read(in), Period.read(in));
    }
}
