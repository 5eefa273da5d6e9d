package harborwatch.feeds.output;

import harborwatch.feeds.asterix.SystemTracks;
import harborwatch.feeds.asterix.SystemTracks.Place;
import harborwatch.model.FormatException;
import harborwatch.model.ViewReader.Track;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An area's tracks as one ASTERIX service, with track numbers of its own. */
public final class AsterixRelay implements Rounds.Format {
    private static final Logger log = LoggerFactory.getLogger(AsterixRelay.class);

    private final int source;
    private final TrackNumbers numbers = new TrackNumbers(1 << Short.SIZE);

    public AsterixRelay(int sac, int sic) {
        if (((sac | sic) & ~0xff) != 0) {
            throw new FormatException("the SAC and the SIC must be 0 to 255");
        }
        source = sac << Byte.SIZE | sic;
    }

    @Override
    public List<byte[]> round(List<Track> tracks, List<Integer> staleShards, long nowMs) {
        var records = new ArrayList<byte[]>();
        for (Track track : tracks) {
            numbers.number(track, nowMs)
                    .ifPresent(each -> records.add(SystemTracks.record(
                            source, each.number(), track, each.isNew() ? Place.FIRST : Place.BETWEEN)));
        }
        if (records.size() < tracks.size()) {
            log.warn(
                    "tracks-left-out count={} detail=\"all 65,536 track numbers are in use; split the box\"",
                    tracks.size() - records.size());
        }
        numbers.endRound(staleShards, nowMs)
                .forEach(gone -> records.add(SystemTracks.record(source, gone.number(), gone.track(), Place.LAST)));
        return SystemTracks.blocks(records);
    }
}
