package harborwatch.tracking.track;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A neighbour that a named track has been seen apart from; see {@code Encounters}.
 *
 * @param identity the neighbour's, if it has one
 * @param firstM how far off it was at first, while there is no proof
 */
public record Acquaintance(long id, long identity, Proof proof, int firstM) {
    /** The order is stored. */
    public enum Proof {
        /** It has kept its distance, as the track's own echo does under a radar that is out of line. */
        NONE,
        /** It came closer, or has long had the only echo of the two. */
        TWO,
        /** The named one follows in its wake, as late fixes do. They catch up when their ship stops, which proves nothing. */
        LEADS,
        /** Scans gave each a plot until the named one's echo faded. If it now comes close, it may have passed to that echo. */
        HAD_AN_ECHO
    }

    /** What one track remembers of another. */
    public static @Nullable Acquaintance of(Track named, Track other) {
        for (int i = 0; i < named.acquaintances.size(); i++) {
            Acquaintance known = named.acquaintances.get(i);
            if (known.id == other.id && known.identity == other.identity) {
                return known;
            }
        }
        return null;
    }

    /** True if an identity is known to be sent by another craft than a track's. */
    public static boolean sends(long identity, Track named) {
        return !named.acquaintances.isEmpty()
                && identity != Identity.NONE
                && named.acquaintances.stream()
                        .anyMatch(known -> known.identity == identity && known.proof == Proof.TWO);
    }

    public static final class Notes implements StatePiece {
        private static final Proof[] PROOFS = Proof.values();

        @Override
        public void write(Track track, ByteWriter out) {
            for (int i = 0; i < track.acquaintances.size(); i++) {
                Acquaintance known = track.acquaintances.get(i);
                out.putLong(known.id)
                        .putLong(known.identity)
                        .putByte(known.proof.ordinal())
                        .putVarint(known.firstM);
            }
        }

        @Override
        public void read(Track track, ByteReader in) {
            var all = new ArrayList<Acquaintance>();
            while (in.remaining() > 0) {
                all.add(new Acquaintance(in.getLong(), in.getLong(), PROOFS[in.getByte()], in.getVarintAsInt()));
            }
            track.acquaintances = List.copyOf(all);
        }
    }
}
