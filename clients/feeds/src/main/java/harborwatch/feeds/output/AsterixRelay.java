package harborwatch.feeds.output;

import harborwatch.feeds.asterix.SystemTracks;
import harborwatch.feeds.asterix.SystemTracks.Place;
import harborwatch.feeds.live.StateFile;
import harborwatch.model.FormatException;
import harborwatch.model.ViewReader.Track;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An area's tracks as one ASTERIX service, with track numbers of its own. */
public final class AsterixRelay implements Rounds.Format {
    private static final Logger log = LoggerFactory.getLogger(AsterixRelay.class);

    private final int source;
    private final TrackNumbers numbers;

    /** From then on each round has a status, since a receiver may miss any one. */
    private boolean hasBeenDegraded;

    public AsterixRelay(int sac, int sic, StateFile state) {
        if (((sac | sic) & ~0xff) != 0) {
            throw new FormatException("the SAC and the SIC must be 0 to 255");
        }
        source = sac << Byte.SIZE | sic;
        numbers = new TrackNumbers(1 << Short.SIZE, state);
    }

    @Override
    public List<byte[]> round(List<Track> tracks, List<Integer> staleShards, long nowMs) {
        var records = new ArrayList<byte[]>();
        numbers.beginRound(nowMs);
        for (Track track : tracks.stream()
                .sorted(Comparator.comparing(one -> !one.inDistress))
                .toList()) {
            numbers.number(track, nowMs)
                    .ifPresent(each -> records.add(SystemTracks.record(
                            source, each.number(), track, each.isNew() ? Place.FIRST : Place.BETWEEN)));
        }
        if (records.size() < tracks.size()) {
            log.warn(
                    "tracks-left-out count={} detail=\"all 65,536 track numbers are in use; split the box\"",
                    tracks.size() - records.size());
        }
        records.addAll(0, lastRecordsOf(numbers.displaced()));
        records.addAll(lastRecordsOf(numbers.endRound(staleShards, nowMs)));
        var blocks = new ArrayList<>(SystemTracks.blocks(records));
        hasBeenDegraded |= !staleShards.isEmpty();
        if (hasBeenDegraded) {
            blocks.add(SystemTracks.status(source, !staleShards.isEmpty(), nowMs));
        }
        return blocks;
    }

    private List<byte[]> lastRecordsOf(List<TrackNumbers.Numbered> ended) {
        return ended.stream()
                .map(each -> SystemTracks.record(source, each.number(), each.track(), Place.LAST))
                .toList();
    }
}
