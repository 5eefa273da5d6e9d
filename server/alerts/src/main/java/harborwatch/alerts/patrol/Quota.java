package harborwatch.alerts.patrol;

import harborwatch.alerts.rules.Crowding;
import harborwatch.alerts.rules.Rule;
import java.util.Collection;

/**
 * Bounds what the rules keep in memory, which would otherwise grow with the tracks times the rules over them. The watch is told of a
 * rule that finds no room. Counting once a round is enough, since the {@link Budget} bounds what a round can add.
 */
final class Quota {

    private static final int HOLDS_OF_A_SHARD = 1_000_000;
    private static final int BEARINGS_OF_A_SHARD = 4_000_000;

    /** Of either, a track may have so many in a full shard too. */
    private static final int FEW = 50;

    private final Alerter alerter;
    private long holds;
    private long bearings;

    Quota(Alerter alerter) {
        this.alerter = alerter;
    }

    void count(Collection<Contact> all) {
        holds = 0;
        bearings = 0;
        for (Contact contact : all) {
            holds += contact.holds.size();
            bearings += contact.whereabouts.bearingCount();
        }
    }

    /** Whether a rule may begin a hold on a track. */
    boolean admits(Rule rule, Contact contact) {
        return admitsIf(contact.holds.size() < (holds < HOLDS_OF_A_SHARD ? Crowding.RULES_OF_A_TRACK : FEW), rule);
    }

    /** Whether a rule may pair a track that so many others do. */
    boolean admitsAboutPairs(Rule rule, int others) {
        return admitsIf(others < Crowding.RULES_ABOUT_PAIRS, rule);
    }

    /** Call it once a track's bearings have been used. They only spare work. */
    void trim(Whereabouts whereabouts) {
        if (bearings > BEARINGS_OF_A_SHARD && whereabouts.bearingCount() > FEW) {
            whereabouts.forgetBearings();
        }
    }

    private boolean admitsIf(boolean hasRoom, Rule rule) {
        if (!hasRoom) {
            alerter.crowdOut(rule);
        }
        return hasRoom;
    }
}
