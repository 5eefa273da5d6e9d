package harborwatch.tracking.edges;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.existence.Answer;
import harborwatch.tracking.existence.Muster;
import harborwatch.tracking.existence.Rival;
import harborwatch.tracking.state.Course;
import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;
import java.util.function.Consumer;

/** The questions of a {@link Muster} to other shards. Each {@link Answer} comes with ghosts of the new tracks near the boat. */
final class RollCalls {
    private static final int QUESTION = 0;
    private static final int ANSWER = 1;

    private final Tracks tracks;

    RollCalls(Tracks tracks) {
        this.tracks = tracks;
    }

    static void ask(Track dormant, ByteWriter out) {
        Rival.of(dormant).write(out.putByte(QUESTION));
    }

    void accept(int neighbour, ByteReader in, ByteWriter reply, Consumer<Track> show) {
        while (in.remaining() > 0) {
            if (in.getByte() == QUESTION) {
                answer(Rival.read(in), reply, show);
            } else {
                hear(neighbour, in);
            }
        }
    }

    private void answer(Rival sought, ByteWriter out, Consumer<Track> show) {
        Course boat = sought.course();
        Answer.of(tracks, boat).write(out.putByte(ANSWER).putVarint(sought.id()));
        tracks.forEach(track -> {
            if (!track.isGhost() && Muster.isNewAround(track, boat, tracks.clock.nowMs())) {
                show.accept(track);
            }
        });
    }

    private void hear(int neighbour, ByteReader in) {
        Track dormant = tracks.withId(in.getVarint());
        Answer answer = Answer.read(in);
        if (dormant != null && dormant.removal != null && dormant.removal.roll != null) {
            dormant.removal.roll.hear(neighbour, answer, tracks.clock.awakeMs());
            tracks.timers.wake(dormant);
        }
    }
}
