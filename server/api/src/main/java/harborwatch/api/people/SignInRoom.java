package harborwatch.api.people;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;

/** Bounds the sign-ins that are under way, since anyone may ask, and each costs the provider a request. Thread-safe. */
final class SignInRoom {
    private static final int PLACES = 64;

    /** So an address gets less as the room fills, and the last places are for those that have none. */
    private static final int FREE_FOR_EACH_HELD = 4;

    private final Multiset<String> addresses = HashMultiset.create();

    synchronized boolean tryToEnter(String address) {
        return addresses.count(address) * FREE_FOR_EACH_HELD < PLACES - addresses.size() && addresses.add(address);
    }

    synchronized void leave(String address) {
        addresses.remove(address);
    }
}
