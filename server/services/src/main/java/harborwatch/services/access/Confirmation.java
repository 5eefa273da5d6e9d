package harborwatch.services.access;

import java.util.List;

/**
 * How far a revocation has got.
 *
 * @param unconfirmedNodes those that have not said that they know of it
 * @param mayStillWork false if those are dead, or too few to serve by themselves
 */
public record Confirmation(List<Integer> unconfirmedNodes, boolean mayStillWork) {
    public static final Confirmation BY_ALL = new Confirmation(List.of(), false);
}
