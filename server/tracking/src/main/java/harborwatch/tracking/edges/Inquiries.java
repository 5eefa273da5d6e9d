package harborwatch.tracking.edges;

import com.google.common.primitives.Ints;
import harborwatch.model.Identity;
import harborwatch.model.TrackRows;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.identity.Rivalry;
import harborwatch.tracking.pairs.Partners;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import harborwatch.tracking.track.Transponder;
import harborwatch.tracking.track.Transponder.Credit;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.Consumer;

/**
 * A false position can lie anywhere, so a new transponder's identity is asked of every other shard. One that has it sends
 * its ghost back. From then on the two shards show each other those tracks, until they are known to be two objects.
 * After that each only asks now and then whether the other is still live.
 */
final class Inquiries {
    static final long JUST_HEARD_MS = 12_000;

    /** Each message may be lost, so the first few fixes all ask. */
    private static final int ASKING_HITS = 3;

    private static final long EVERY_MS = 1_000;
    private static final int SILENCE_PER_PAUSE = 16;
    private static final long SHORTEST_PAUSE_MS = 4_000;
    private static final long LONGEST_PAUSE_MS = 30_000;
    /** Enough for several questions, and for a takeover. */
    private static final long ANSWERED_MS = 5_000;

    private static final long[] NONE = {};

    private final Tracks tracks;
    private final LongSet waiting = new LongLinkedOpenHashSet();
    private long askedAwakeMs = -EVERY_MS;

    Inquiries(Tracks tracks) {
        this.tracks = tracks;
    }

    /** Call it when one of our tracks begins, and after each of its reviews. */
    void consider(Track track) {
        boolean isNew = track.hits <= ASKING_HITS && tracks.clock.awakeMs() - track.heardAwakeMs <= Tuning.REVIEW_MS;
        boolean missesRival =
                track.transponder.credit != Credit.SOUND && tracks.withId(track.transponder.rivalId) == null;
        if (track.hasIdentity() && (isNew || missesRival || asksAfterSilence(track))) {
            waiting.add(track.identity);
        }
        long partner = track.transponder.partner;
        boolean seeksPartner =
                Partners.isMissing(track) || (partner != Identity.NONE && track.transponder.credit != Credit.SOUND);
        if (seeksPartner && tracks.holders.first(partner) == null) {
            waiting.add(partner);
        }
    }

    /** A namesake whose ghost has lapsed counts until the other shards have had time to answer. */
    boolean hasLiveNamesake(Track track) {
        Transponder own = track.transponder;
        Track namesake = tracks.holders.namesake(track);
        boolean isInView = namesake != null && namesake.isLive();
        if (isInView || !own.isShared) {
            own.soughtAwakeMs = 0;
            return isInView;
        }
        long awakeMs = tracks.clock.awakeMs();
        own.soughtAwakeMs = own.soughtAwakeMs == 0 ? awakeMs : own.soughtAwakeMs;
        boolean isAwaited = awakeMs - own.soughtAwakeMs < ANSWERED_MS;
        if (isAwaited || awakeMs >= own.asksAwakeMs) {
            own.asksAwakeMs = awakeMs + LONGEST_PAUSE_MS;
            waiting.add(track.identity);
        }
        return isAwaited && (track.flags & TrackRows.FLAG_IDENTITY_CONFLICT) != 0;
    }

    /** The first questions are lost if a shard is down or cut off. So a track whose fixes have ceased asks too, ever less often. */
    private boolean asksAfterSilence(Track track) {
        Transponder own = track.transponder;
        long awakeMs = tracks.clock.awakeMs();
        if (!track.isOnScreen() || awakeMs < own.asksAwakeMs || !own.isOverdueAt(tracks.clock.nowMs())) {
            return false;
        }
        long silentMs = tracks.clock.nowMs() - own.heardMs;
        own.asksAwakeMs = awakeMs + Math.clamp(silentMs / SILENCE_PER_PAUSE, SHORTEST_PAUSE_MS, LONGEST_PAUSE_MS);
        return true;
    }

    static boolean wasJustHeard(Track track, AwakeClock clock) {
        return track.hasIdentity()
                && clock.awakeMs() - track.heardAwakeMs < JUST_HEARD_MS
                && track.timeMs - track.transponder.heardMs < JUST_HEARD_MS;
    }

    /** The identities to ask for now. */
    long[] take() {
        if (waiting.isEmpty() || tracks.clock.awakeMs() - askedAwakeMs < EVERY_MS) {
            return NONE;
        }
        askedAwakeMs = tracks.clock.awakeMs();
        long[] identities = waiting.toLongArray();
        waiting.clear();
        return identities;
    }

    /** Gives each of our tracks whose transponder may have gone to the shard that asks. */
    void answer(long identity, Consumer<Track> shower) {
        for (Track holder = tracks.holders.first(identity); holder != null; holder = holder.nextWithIdentity) {
            if (!holder.isGhost()
                    && (holder.isOnScreen() || holder.isSuppressed() || wasJustHeard(holder, tracks.clock))) {
                shower.accept(holder);
            }
        }
    }

    /** Adds the owners of a track's rivals to those who are shown it. */
    int[] withRivals(Track track, int[] audience) {
        int[] all = track.mayHaveNamesake ? withOwners(track, track.identity, audience) : audience;
        return track.transponder.partner == Identity.NONE ? all : withOwners(track, track.transponder.partner, all);
    }

    private int[] withOwners(Track track, long identity, int[] audience) {
        int[] all = audience;
        for (Track other = tracks.holders.first(identity); other != null; other = other.nextWithIdentity) {
            if (other.isGhost() && !Rivalry.areKnownTwo(track, other) && !Ints.contains(all, other.ghostOf)) {
                all = Ints.concat(all, new int[] {other.ghostOf});
            }
        }
        return all;
    }
}
