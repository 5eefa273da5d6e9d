package harborwatch.tracking.existence;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.state.Course;
import harborwatch.tracking.state.Tracks;
import java.util.ArrayList;
import java.util.List;

/**
 * What a shard tells a {@link Muster} of the ships that can have met its boat.
 *
 * @param isWhole false if a takeover has made it forget ships since the boat was last seen
 * @param backMs when its last outage ended
 * @param lost those whose tracks have ended
 * @param silent those whose tracks go on without reports
 */
public record Answer(boolean isWhole, long backMs, List<Rival> lost, List<Rival> silent) {
    /** From a boat's last plot until the last shard has stopped. */
    private static final long STOPPING_MS = 30_000;

    public static Answer of(Tracks tracks, Course boat) {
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

    public void write(ByteWriter out) {
        out.putByte(isWhole ? 1 : 0).putVarint(backMs);
        Rival.writeAll(lost, out);
        Rival.writeAll(silent, out);
    }

    public static Answer read(ByteReader in) {
        return new Answer(in.getByte() == 1, in.getVarint(), Rival.readAll(in), Rival.readAll(in));
    }
}
