package harborwatch.api.access;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the sign-ins that are under way, since anyone may ask, and each costs the provider a request. The rest wait in line, so that
 * a stranger only delays those who share its address. Thread-safe.
 */
final class SignInRoom {
    private static final int PLACES = 64;

    /** So an address gets less as the room fills, and the last places are for those that have none. */
    private static final int FREE_FOR_EACH_HELD = 4;

    private final Multiset<String> addresses = HashMultiset.create();
    private final Multimap<String, CompletableFuture<Void>> lines = LinkedHashMultimap.create();

    /** Whoever is let in must {@link #leave}. Cancel it to leave the line. */
    synchronized CompletableFuture<Void> enter(String address) {
        var turn = new CompletableFuture<Void>();
        lines.put(address, turn);
        var _ = turn.whenComplete((_, _) -> leaveLine(address, turn));
        admitFrom(address);
        return turn;
    }

    synchronized void leave(String address) {
        addresses.remove(address);
        List.copyOf(lines.keySet()).forEach(this::admitFrom);
    }

    private synchronized void leaveLine(String address, CompletableFuture<Void> turn) {
        lines.remove(address, turn);
    }

    private void admitFrom(String address) {
        while (lines.containsKey(address)
                && addresses.count(address) * FREE_FOR_EACH_HELD < PLACES - addresses.size()) {
            CompletableFuture<Void> first = lines.get(address).iterator().next();
            lines.remove(address, first);
            if (first.complete(null)) {
                addresses.add(address);
            }
        }
    }
}
