package harborwatch.history;

import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The tracks that were in an area.
 *
 * @param missing the periods that may lack some tracks
 * @param newest the end of the retained history, which is now
 * @param coveredFrom the first time covered: later than was asked if some shard has dropped that
 * @param coveredTo the last: earlier than was asked if there was too much for one answer
 * @param frozen the periods in which some of the area was not being updated
 * @param tracks as they were then, with their points, and the nearest one before and after where there is one
 * @param shown by track, when it was on the screens and in the area
 * @param unconfirmed by track, the parts of that time in which it was not vouched for
 * @param ways by track
 * @param distress by track, for those that had any
 * @param runs by track, as {@link Presence#runs}
 */
public record Playback(
        Gaps.Missing missing,
        long newest,
        long coveredFrom,
        long coveredTo,
        List<Period> frozen,
        List<Chunk> tracks,
        Map<Long, List<Period>> shown,
        Map<Long, List<Period>> unconfirmed,
        Map<Long, Way> ways,
        Map<Long, List<Distress>> distress,
        Map<Long, List<List<Point>>> runs) {
    public List<Period> gaps() {
        return missing.periods();
    }

    public Way wayOf(Chunk track) {
        return ways.getOrDefault(track.id(), Way.NONE);
    }

    public Playback alsoFrozen(Stream<Period> more) {
        return new Playback(
                missing,
                newest,
                coveredFrom,
                coveredTo,
                Period.union(Stream.concat(frozen.stream(), more)),
                tracks,
                shown,
                unconfirmed,
                ways,
                distress,
                runs);
    }

    public long oldest() {
        return missing.oldest();
    }
}
