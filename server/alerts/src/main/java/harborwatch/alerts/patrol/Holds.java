package harborwatch.alerts.patrol;

import harborwatch.alerts.patrol.Alerter.Occurrence;
import harborwatch.alerts.rules.Rule;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Begins, times and ends holds, and tells of their occurrences. */
final class Holds {
    /** What one update says of a condition. */
    enum Truth {
        YES,
        /** Not so, but by less than noise explains. */
        DOUBTFUL,
        /** The same for a position at a zone's edge, which ends no alert however long it lasts. */
        AT_THE_EDGE,
        NO
    }

    private static final long DOUBT_STOPS_A_TIMER_MS = 10_000;
    private static final long DOUBT_ENDS_AN_ALERT_MS = 30_000;
    private static final int BYTES_OF_AN_ALERT = 200;

    private final Contacts contacts;
    private final Alerter alerter;
    private final LongSupplier edition;
    private final Budget budget;

    Holds(Contacts contacts, Alerter alerter, LongSupplier edition, Budget budget) {
        this.budget = budget;
        this.contacts = contacts;
        this.alerter = alerter;
        this.edition = edition;
    }

    /** For a condition that raises an alert once it has lasted, which is active until it is over. */
    void follow(Contact contact, Rule rule, @Nullable Pose other, Truth truth, long timeMs, long afterMs) {
        long otherTrack = other == null ? 0 : other.track;
        Hold hold = contact.hold(rule.key(), otherTrack);
        if (hold != null && (truth == Truth.NO || hasLapsed(hold, truth, timeMs))) {
            drop(contact, hold, false);
            hold = null;
        }
        if (hold == null && truth != Truth.YES) {
            return;
        }
        if (hold == null) {
            hold = begin(contact, rule.key(), otherTrack);
        }
        boolean isInDoubt = truth == Truth.DOUBTFUL || (truth == Truth.AT_THE_EDGE && !hold.isRaised);
        if (isInDoubt != (hold.doubtMs != 0)) {
            hold.doubtMs = isInDoubt ? timeMs : 0;
            contacts.touch(contact);
        }
        if (truth == Truth.YES && !hold.isRaised && hasLasted(contact, hold, true, timeMs, afterMs)) {
            raise(contact, rule, hold, other);
        }
    }

    /** Starts or stops the hold's timer, and says whether it has run out. */
    boolean hasLasted(Contact contact, Hold hold, boolean isSo, long timeMs, long afterMs) {
        // A start that lies far ahead is a wrong clock's.
        if (isSo != (hold.sinceMs != 0) || hold.sinceMs > timeMs + 2 * DOUBT_ENDS_AN_ALERT_MS) {
            hold.sinceMs = isSo ? timeMs : 0;
            contacts.touch(contact);
        }
        return isSo && timeMs - hold.sinceMs >= afterMs;
    }

    Hold begin(Contact contact, long rule, long other) {
        var hold = new Hold(rule, other, edition.getAsLong());
        hold.anchorAt(contact.pose);
        contact.holds.add(hold);
        contacts.touch(contact);
        return hold;
    }

    void raise(Contact contact, Rule rule, Hold hold, @Nullable Pose other) {
        hold.isRaised = true;
        hold.parties = Parties.of(contact.pose, other);
        contacts.touch(contact);
        budget.write(BYTES_OF_AN_ALERT
                + 2L * Objects.requireNonNullElse(rule.text(), "").length());
        alerter.raise(rule, contact.pose, other);
    }

    void drop(Contact contact, @Nullable Hold hold, boolean isLost) {
        if (hold != null) {
            contact.holds.remove(hold);
            contacts.touch(contact);
            if (hold.isRaised) {
                // Its alert is sought among the track's.
                budget.spend(contact.holds.size() / 2);
                alerter.end(occurrenceOf(contact, hold), isLost);
            }
        }
    }

    /** Returns the hold that the pair has from now on. */
    Hold replaceOther(Contact contact, Hold hold, Pose other) {
        alerter.replaceOther(occurrenceOf(contact, hold), other);
        contact.holds.remove(hold);
        hold.other = other.track;
        return adopt(contact, hold);
    }

    void cede(Contact contact, Hold hold, int shard) {
        alerter.cede(occurrenceOf(contact, hold), shard);
        contact.holds.remove(hold);
        contacts.touch(contact);
    }

    /** Of two holds for one occurrence, keeps and returns the one that has got further. */
    Hold adopt(Contact heir, Hold hold) {
        Hold own = heir.hold(hold.rule, hold.other);
        if (own != null && !hasGotFurther(hold, own)) {
            return own;
        }
        heir.holds.remove(own);
        heir.holds.add(hold);
        heir.whereabouts.listAgain();
        contacts.touch(heir);
        return hold;
    }

    void measureFromHere(Contact contact, Hold hold) {
        hold.quietMs = contact.pose.timeMs;
        hold.anchorAt(contact.pose);
        contacts.touch(contact);
    }

    /**
     * Drops a hold whose rule no longer applies to its tracks, unless it has an alert from which no supervisor has released them. Returns
     * whether the rule is to judge them.
     */
    boolean binds(Contact contact, Rule rule, @Nullable Hold hold, @Nullable Pose other, boolean applies) {
        boolean binds = applies;
        if (hold != null && hold.isRaised) {
            var now = Parties.of(contact.pose, other);
            if (applies && !now.equals(hold.parties)) {
                hold.parties = now;
                contacts.touch(contact);
            }
            binds |= hold.parties != null && !hold.parties.areReleasedFrom(rule, now);
        }
        if (!binds) {
            drop(contact, hold, false);
        }
        return binds;
    }

    void touch(Contact contact) {
        contacts.touch(contact);
    }

    private static boolean hasGotFurther(Hold one, Hold other) {
        if (other.isStandIn) {
            return one.isRaised && !one.isStandIn;
        }
        return !other.isRaised
                && (one.isRaised
                        || (one.isArmed == other.isArmed
                                ? one.sinceMs != 0 && one.sinceMs < other.sinceMs
                                : one.isArmed));
    }

    private static boolean hasLapsed(Hold hold, Truth truth, long timeMs) {
        return hold.doubtMs != 0
                && (hold.isRaised
                        ? truth == Truth.DOUBTFUL && timeMs - hold.doubtMs > DOUBT_ENDS_AN_ALERT_MS
                        : timeMs - hold.doubtMs > DOUBT_STOPS_A_TIMER_MS);
    }

    private static Occurrence occurrenceOf(Contact contact, Hold hold) {
        return new Occurrence(hold.rule, contact.pose.track, hold.other);
    }
}
