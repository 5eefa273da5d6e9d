package harborwatch.tracking.track;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.sensor.Report;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@code Stations} has counted of one identity. A relay passes each place on again, so each sensor has a round of its own. */
public final class Rounds {
    /** This bounds a row's notes. */
    private static final int MOST_SENSORS = 8;

    /** Of the newest fix that was counted. */
    public long timeMs;

    private final List<Round> rounds = new ArrayList<>();

    public @Nullable Round of(Report fix) {
        for (Round round : rounds) {
            if (round.sensorKey == fix.sensor.key) {
                return round;
            }
        }
        return null;
    }

    /** One for which there is no room is not kept. */
    public Round open(Report fix) {
        rounds.removeIf(round -> round.hasLapsedBy(fix.timeMs));
        var round = new Round(fix.sensor.key);
        if (rounds.size() < MOST_SENSORS) {
            rounds.add(round);
        }
        return round;
    }

    public void close(Round round) {
        rounds.remove(round);
    }

    /** How a row keeps them. */
    public static final class Notes implements StatePiece {
        @Override
        public void write(Track track, ByteWriter out) {
            Rounds kept = track.transponder.rounds;
            if (kept != null && !kept.rounds.stream().allMatch(round -> round.hasLapsedBy(track.timeMs))) {
                out.putVarint(kept.timeMs).putVarint(kept.rounds.size());
                kept.rounds.forEach(round -> round.write(out));
            }
        }

        @Override
        public void read(Track track, ByteReader in) {
            track.transponder.rounds = null;
            if (in.remaining() > 0) {
                var kept = new Rounds();
                kept.timeMs = in.getVarint();
                for (int left = in.getCount(); left > 0; left--) {
                    kept.rounds.add(Round.read(in));
                }
                track.transponder.rounds = kept;
            }
        }
    }
}
