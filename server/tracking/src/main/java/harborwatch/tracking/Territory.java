package harborwatch.tracking;

import harborwatch.model.Bbox;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** How the world is divided between this tracker and its neighbours, which are known by number. */
public interface Territory {
    /** The whole Earth, for a tracker with no neighbours. */
    Territory EVERYWHERE = new Territory() {
        @Override
        public int self() {
            return 0;
        }

        @Override
        public int ownerAt(int latE7, int lonE7) {
            return 0;
        }

        @Override
        public IntStream others() {
            return IntStream.empty();
        }

        @Override
        public boolean isReachable(int neighbour) {
            return false;
        }

        @Override
        public long revision() {
            return 0;
        }
    };

    /** This tracker's own number. */
    int self();

    /** Whether the answer is {@link #self} is exact. Which neighbour it is can be out of date. */
    int ownerAt(int latE7, int lonE7);

    /** Those who own any cells, however far away. */
    IntStream others();

    /** False while the neighbour has no worker, or is not taking handoffs. They would wait, and their tracks with them. */
    boolean isReachable(int neighbour);

    /**
     * Whether plots at a place may not bring a new track to the screen. It is asked only for tracks that are not yet shown.
     *
     * @param sensor null if it is not known, and then any sensor's mask counts
     * @param altM NaN if it is not known
     */
    default boolean isMasked(@Nullable String sensor, int latE7, int lonE7, float altM, long timeMs) {
        return false;
    }

    /** False if no mask lies so near to a place, whatever its sensors, heights and hours. */
    default boolean hasMaskWithin(int latE7, int lonE7, double distanceM) {
        return false;
    }

    /** Changes whenever an answer of {@link #ownerAt} does, so that answers can be cached. */
    long revision();

    /** Boxes around the places whose owners may have changed since the last call. */
    default List<Bbox> takeMoved() {
        return List.of(Bbox.WORLD);
    }
}
