package harborwatch.api.picture;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import harborwatch.model.Bbox;
import harborwatch.services.ApiException;

/** A node's views, by which it declines those that a client could better open on another. Thread-safe. */
final class OpenViews {
    /** Above this, frames thin out so much that another node had better mirror the area too. One thread makes them all. */
    static final int ROOM = 160 * Math.min(4, Runtime.getRuntime().availableProcessors());

    /** About the length of a coast. */
    private static final double NEAR_DEGREES = 3;

    private final Multiset<Bbox> boxes = HashMultiset.create();

    /**
     * Counts a view, or refuses it with status 429.
     *
     * @param ifRoom refuse it if there are many
     * @param ifNear refuse it if there are some, and all are far from it
     */
    synchronized void add(Bbox box, boolean ifRoom, boolean ifNear) {
        if (ifRoom && boxes.size() >= ROOM) {
            throw new ApiException(429, "this node has many views already; ask another, or leave out if_room");
        }
        if (ifNear
                && !boxes.isEmpty()
                && boxes.elementSet().stream().noneMatch(box.widenedBy(NEAR_DEGREES)::intersects)) {
            throw new ApiException(429, "this node's views are all elsewhere; ask another, or leave out if_near");
        }
        boxes.add(box);
    }

    synchronized void remove(Bbox box) {
        boxes.remove(box);
    }
}
