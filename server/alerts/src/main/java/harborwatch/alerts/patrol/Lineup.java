package harborwatch.alerts.patrol;

import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells whether any of a shard's tracks may have been one that has ended. An overload ends hundreds in a step, so what rules most
 * tracks out lies in one flat array, and only the few others are fetched from memory.
 */
final class Lineup {
    private static final int CONTACTS_A_UNIT = 64;

    // For each contact.
    private static final int LAT_E7 = 0;
    private static final int TIME_MS = 1;
    private static final int METRES_A_MS = 2;
    private static final int FIELDS = 3;

    private final List<Contact> contacts = new ArrayList<>();
    private double[] fields = DoubleArrays.EMPTY_ARRAY;

    void add(Contact contact) {
        contact.placeInLineup = contacts.size();
        contacts.add(contact);
        fields = DoubleArrays.grow(fields, FIELDS * contacts.size());
        follow(contact);
    }

    /** Call it whenever its pose has changed. */
    void follow(Contact contact) {
        int at = FIELDS * contact.placeInLineup;
        fields[at + LAT_E7] = contact.pose.latE7;
        fields[at + TIME_MS] = (double) contact.pose.timeMs;
        fields[at + METRES_A_MS] = contact.pose.speedMps() / 1e3;
    }

    void remove(Contact contact) {
        Contact last = contacts.removeLast();
        int place = contact.placeInLineup;
        if (place < contacts.size()) {
            contacts.set(place, last);
            last.placeInLineup = place;
            System.arraycopy(fields, FIELDS * contacts.size(), fields, FIELDS * place, FIELDS);
        }
    }

    boolean anyMayHaveBeen(Pose then, Budget budget) {
        budget.spend(contacts.size() / CONTACTS_A_UNIT);
        double nearM = Pose.WIDEST_MARGIN_M + then.marginM();
        for (int at = 0, end = FIELDS * contacts.size(); at < end; at += FIELDS) {
            double reachM = nearM + fields[at + METRES_A_MS] * Math.abs(fields[at + TIME_MS] - then.timeMs);
            if (!then.isOutOfReachOf(fields[at + LAT_E7], reachM)
                    && contacts.get(at / FIELDS).pose.mayHaveBeen(then)) {
                return true;
            }
        }
        return false;
    }
}
