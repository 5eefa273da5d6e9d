package harborwatch.tracking.edges;

import com.google.common.primitives.Ints;
import harborwatch.model.Identity;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.identity.Partners;
import harborwatch.tracking.identity.Transponder.Credit;
import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * A false position can lie anywhere, so a new transponder's identity is asked of every other shard. One that has it sends
 * its ghost back. From then on the two shards show each other those tracks, until they are known to be two objects.
 */
final class Inquiries {
    /** Each message may be lost, so the first few fixes all ask. */
    private static final int ASKING_HITS = 3;

    private static final long EVERY_MS = 1_000;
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
        if (track.hasIdentity()
                && (isNew || track.transponder.credit != Credit.SOUND)
                && tracks.holders.namesake(track) == null) {
            waiting.add(track.identity);
        }
        long partner = track.transponder.partner;
        boolean seeksPartner =
                Partners.isMissing(track) || (partner != Identity.NONE && track.transponder.credit != Credit.SOUND);
        if (seeksPartner && tracks.holders.first(partner) == null) {
            waiting.add(partner);
        }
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

    /** Our track whose transponder may have gone to the shard that asks. */
    @Nullable
    Track answer(long identity) {
        for (Track holder = tracks.holders.first(identity); holder != null; holder = holder.nextWithIdentity) {
            if (!holder.isGhost() && holder.isOnScreen() && !holder.transponder.isShared) {
                return holder;
            }
        }
        return null;
    }

    /** Adds the owners of a track's rivals to those who are shown it. */
    int[] withRivals(Track track, int[] audience) {
        int[] all = track.mayHaveNamesake ? withOwners(track, track.identity, audience) : audience;
        return track.transponder.partner == Identity.NONE ? all : withOwners(track, track.transponder.partner, all);
    }

    private int[] withOwners(Track track, long identity, int[] audience) {
        int[] all = audience;
        for (Track other = tracks.holders.first(identity); other != null; other = other.nextWithIdentity) {
            boolean areKnownTwo =
                    track.transponder.isShared && other.transponder.isShared && !Partners.wereOne(track, other);
            if (other.isGhost() && !areKnownTwo && !Ints.contains(all, other.ghostOf)) {
                all = Ints.concat(all, new int[] {other.ghostOf});
            }
        }
        return all;
    }
}
