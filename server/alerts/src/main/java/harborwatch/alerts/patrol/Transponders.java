package harborwatch.alerts.patrol;

import harborwatch.alerts.patrol.Holds.Truth;
import harborwatch.alerts.patrol.Whereabouts.Bearing;
import harborwatch.alerts.rules.Limit;
import harborwatch.alerts.rules.Rule;
import harborwatch.model.Correction;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.Sources;
import harborwatch.model.TrackedObservations;
import harborwatch.model.UntrackedReport;
import harborwatch.model.alert.Fleet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rules about transponders that fall silent, or lie. */
final class Transponders {
    private static final double SILENCE_S = 180;
    /** A ship at anchor reports only every three minutes. */
    private static final double SILENCE_AT_REST_S = 600;

    private static final double UNDER_WAY_MPS = 3 * Conduct.RESTING_MPS;
    /** A silent ship's way is measured over stretches of this time. */
    private static final long STRETCH_MS = 60_000;
    /** Less than a stretch, so it is over before a ship that fell silent in the zone is due. */
    private static final long SPEED_TRUSTED_MS = 45_000;

    /** A radio or a passing drone names a ship once or twice, and says nothing of its transponder. */
    private static final int NAMINGS_OF_A_RECEIVER = 3;

    private static final long HELD_BY_RADAR_MS = 15_000;
    private static final long AGREED_MS = 6_000;
    /** A track keeps its receiver for so long, since each change is a row to write. */
    private static final long RECEIVER_KEPT_MS = 15_000;
    /** Other shards are asked so much sooner, for their answers to be in time. */
    private static final long ASK_AHEAD_MS = 10_000;

    private static final long AWAITS_SHARDS_MS = 20_000;

    private final Holds holds;
    private final Contacts contacts;
    private final Receivers receivers;
    private final Replies replies;
    private Fleet fleet = Fleet.UNKNOWN;

    Transponders(Holds holds, Contacts contacts, Receivers receivers, Replies replies) {
        this.holds = holds;
        this.contacts = contacts;
        this.receivers = receivers;
        this.replies = replies;
    }

    void beginStep(Fleet current) {
        fleet = current;
    }

    void listen(TrackedObservations observations) {
        Observations rows = observations.rows();
        for (int row = 0; row < rows.size(); row++) {
            if (rows.identity[row] != Identity.NONE
                    && !UntrackedReport.is(rows, row)
                    && !rows.sensor[row].startsWith(Correction.SENSOR_PREFIX)) {
                receivers.hear(rows.sensor[row], rows.time[row]);
                Contact sender = contacts.find(observations.track(row));
                if (sender != null) {
                    noteReceiver(sender, rows.sensor[row], rows.time[row]);
                }
            }
        }
    }

    void dark(Contact contact, Rule rule, Bearing bearing) {
        Pose pose = contact.pose;
        long heardMs = pose.heardMs;
        Hold hold = contact.hold(rule.key(), 0);
        if (hold != null && hold.isRaised) {
            if (heardMs > hold.sinceMs) {
                holds.drop(contact, hold, false);
            }
            return;
        }
        boolean isUnderWay = !rule.limits().containsKey(Limit.AFTER_S) && isUnderWay(contact, rule, hold, bearing);
        // The row's time of hearing is cut to the second.
        long afterMs = Math.max(2_000, rule.afterMs(isUnderWay ? SILENCE_S : SILENCE_AT_REST_S));
        long dueInMs = heardMs + afterMs - pose.timeMs;
        if (heardMs == Sources.NEVER
                || dueInMs > Math.min(ASK_AHEAD_MS, afterMs / 2)
                || !bearing.isInside()
                || pose.timeMs - pose.seenMs > HELD_BY_RADAR_MS) {
            return;
        }
        // A false position can lie in any shard's cells, and only that shard knows that the ship is still heard.
        boolean isDue = dueInMs <= -1_000 && (dueInMs <= -AWAITS_SHARDS_MS || replies.areAllInTouch());
        List<String> own = receiversOf(contact);
        if (isDue && own.stream().anyMatch(sensor -> receivers.hasHeardOthers(sensor, heardMs, afterMs, pose.timeMs))) {
            holds.drop(contact, contact.hold(rule.key(), 0), false);
            Hold begun = holds.begin(contact, rule.key(), 0);
            begun.sinceMs = heardMs + afterMs;
            holds.raise(contact, rule, begun, null);
        } else {
            own.forEach(receivers::askAfter);
        }
    }

    private List<String> receiversOf(Contact contact) {
        if (contact.receiver != null) {
            return List.of(contact.receiver);
        }
        if (contact.earlierReceivers == null) {
            contact.earlierReceivers = fleet.receiversOf(contact.pose.track);
        }
        return contact.earlierReceivers;
    }

    /** Whether a ship that has long been silent has sailed meanwhile. One rough plot can give a ship at anchor any speed. */
    private boolean isUnderWay(Contact contact, Rule rule, @Nullable Hold begun, Bearing bearing) {
        Pose pose = contact.pose;
        if (pose.heardMs == Sources.NEVER
                || pose.timeMs - pose.heardMs < 1_000 * SILENCE_S - STRETCH_MS
                || bearing.isClearlyOutside()) {
            holds.drop(contact, begun, false);
            return false;
        }
        Hold hold = begun;
        if (hold == null) {
            hold = holds.begin(contact, rule.key(), 0);
            hold.doubtMs = pose.timeMs;
            holds.measureFromHere(contact, hold);
        }
        long passedMs = Math.abs(pose.timeMs - hold.quietMs);
        double sailedM = UNDER_WAY_MPS * passedMs / 1e3;
        if (!hold.isArmed) {
            hold.isArmed = hold.isFurtherThan(Math.max(sailedM, pose.marginM() + pose.errM), pose);
            if (hold.isArmed || (passedMs > STRETCH_MS && sailedM > 2 * pose.marginM())) {
                holds.measureFromHere(contact, hold);
            }
        }
        // One that arrives silent could be through the zone before its way is known.
        return hold.isArmed
                || (pose.timeMs - hold.doubtMs < SPEED_TRUSTED_MS && pose.speedMps() - pose.swingMps > UNDER_WAY_MPS);
    }

    void spoof(Contact contact, Rule rule, Bearing bearing) {
        Hold hold = contact.hold(rule.key(), 0);
        // The mark can lapse until the tracker is sure again, so the fixes must agree for longer than that takes.
        boolean isHeardSince = hold != null && hold.doubtMs != 0 && contact.pose.heardMs > hold.doubtMs + AGREED_MS;
        if (hold != null && hold.isRaised && hold.doubtMs != 0 && !contact.pose.hasParted && !isHeardSince) {
            // Silence is no agreement, however long it lasts.
            return;
        }
        Truth unmarked = isHeardSince ? Truth.NO : Truth.DOUBTFUL;
        Truth truth = !contact.pose.hasParted ? unmarked : bearing.isInside() ? Truth.YES : Truth.AT_THE_EDGE;
        holds.follow(contact, rule, null, truth, contact.pose.timeMs, rule.afterMs(0));
    }

    private void noteReceiver(Contact sender, String sensor, long timeMs) {
        if (!sensor.equals(sender.receiver)) {
            if ((sender.receiver != null && ++sender.namingsByOthers < NAMINGS_OF_A_RECEIVER)
                    || Math.abs(timeMs - sender.receivedMs) < RECEIVER_KEPT_MS) {
                return;
            }
            sender.receiver = sensor;
            contacts.touch(sender);
        }
        sender.receivedMs = timeMs;
        sender.namingsByOthers = 0;
    }
}
