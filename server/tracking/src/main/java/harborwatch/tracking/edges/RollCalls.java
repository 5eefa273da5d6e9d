package harborwatch.tracking.edges;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Answer;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Rival;
import harborwatch.tracking.track.Track;
import java.util.ArrayList;
import java.util.function.Consumer;

/** The questions of a {@code Muster} to other shards. Each {@link Answer} comes with ghosts of the new tracks near the boat. */
public final class RollCalls {
    private static final int QUESTION = 0;
    private static final int ANSWER = 1;

    /** From a boat's last plot until the last shard has stopped. */
    public static final long STOPPING_MS = 30_000;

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
        answerFor(tracks, boat).write(out.putByte(ANSWER).putVarint(sought.id()));
        tracks.forEach(track -> {
            if (!track.isGhost() && Rival.isNewAround(track, boat, tracks.clock.nowMs())) {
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

    public static Answer answerFor(Tracks tracks, Course boat) {
        long nowMs = tracks.clock.nowMs();
        var silent = new ArrayList<Rival>();
        tracks.forEach(track -> {
            if (nowMs - track.timeMs > track.overdueMs()
                    && track.birthMs <= boat.timeMs()
                    && !track.isGhost()
                    && Rival.mayBe(track)
                    && Rival.of(track).mayMeet(boat, nowMs)) {
                silent.add(Rival.of(track));
            }
        });
        return new Answer(
                tracks.losses.knownSinceMs() < boat.timeMs() + STOPPING_MS,
                tracks.clock.outage().untilMs(),
                tracks.losses.meeting(boat, nowMs).toList(),
                silent);
    }
}
