package harborwatch.alerts.patrol;

import harborwatch.alerts.patrol.EndedWays.Doubt;
import harborwatch.alerts.patrol.EndedWays.Ended;
import harborwatch.model.Identity;
import harborwatch.model.Status;
import harborwatch.model.TableRow;
import harborwatch.model.TrackRows;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** Brings each track's updates before the {@link Judge}, once and in order. Those that must wait do so in {@link Ways}. */
final class Docket {
    /** A double is merged well within this time, so what is reported for longer is judged though it is unconfirmed. */
    private static final long LONGEST_DOUBT_MS = 30_000;
    /** A stray double that catches a report now and then lasts longer. */
    private static final int STEADY_UPDATES = 10;

    private static final long COST_OF_A_WAYPOINT = 10;

    private final Contacts contacts;
    private final Ways ways;
    private final EndedWays endedWays;
    private final Bearers bearers;
    private final Judge judge;
    private final Budget budget;
    private final Alerter alerter;
    private final SequencedSet<Contact> due = new LinkedHashSet<>();
    private final Deque<Ended> ended = new ArrayDeque<>();

    Docket(
            Contacts contacts,
            Ways ways,
            EndedWays endedWays,
            Bearers bearers,
            Judge judge,
            Budget budget,
            Alerter alerter) {
        this.endedWays = endedWays;
        this.bearers = bearers;
        this.contacts = contacts;
        this.ways = ways;
        this.judge = judge;
        this.budget = budget;
        this.alerter = alerter;
    }

    /** For a new worker. */
    void loadEnded() {
        endedWays.load().forEach(this::call);
    }

    void load(Collection<TableRow> rows) {
        List<TableRow> ofLiving = rows.stream()
                .filter(row -> !endedWays.keepsRowsOf(row.key().id()))
                .toList();
        ways.load(ofLiving, contacts::of).forEach(this::callIfDue);
    }

    boolean isEmpty() {
        return due.isEmpty() && ended.isEmpty();
    }

    /** Judges what has waited longest, as far as the budget goes. */
    void catchUp() {
        while (!ended.isEmpty() && !budget.isSpent()) {
            Ended over = ended.remove();
            // A stray double ends without being merged. The track that it lay on has the alerts.
            boolean isDouble = over.doubt() != Doubt.NONE && contacts.anyMayHaveBeen(over.contact().pose);
            List<Pose> left = isDouble
                    ? List.of()
                    : over.way()
                            .subList(
                                    replay(over.contact(), over.way()),
                                    over.way().size());
            if (left.isEmpty()) {
                endedWays.delete(over);
            } else {
                var rest = new Ended(over.contact(), left, Doubt.NONE);
                endedWays.putFirst(rest);
                ended.add(rest);
            }
            if (!isDouble) {
                alerter.lose(over.contact().pose.track);
            }
        }
        while (!due.isEmpty() && !budget.isSpent()) {
            Contact contact = due.removeFirst();
            if (contacts.has(contact)) {
                ways.advance(contact, replay(contact, Ways.of(contact)));
                if (!contact.way.isEmpty()) {
                    due.add(contact);
                }
            }
        }
    }

    /** For an update of a track that goes on, and is or has been on the screen. */
    void take(TrackRows rows, int row) {
        Contact contact = contacts.of(rows.id(row));
        Pose pose = contact.pose;
        boolean hasMoved =
                pose.timeMs != rows.time(row) || pose.latE7 != rows.latE7(row) || pose.lonE7 != rows.lonE7(row);
        contacts.update(contact, rows, row);
        contact.isBelieved &= rows.isUnconfirmed(row);
        boolean mayJudge = rows.status(row) == Status.LIVE || contact.isBelieved;
        // Waiting costs far more than a routine update does, so a queue that held those too would never get shorter.
        boolean isJudged = mayJudge
                && contact.way.isEmpty()
                && ((due.isEmpty() && !budget.isSpent()) || judge.isRoutine(contact))
                && judge.judge(contact);
        if (!isJudged
                && (mayJudge || hasMoved || (contact.way.isEmpty() && contact.whereabouts.lastJudged() == null))) {
            ways.add(contact, pose);
            callIfDue(contact);
        }
    }

    /** A track that has been judged on a way of its own needs no other. */
    void bequeath(Contact over, Contact heir) {
        List<Pose> way = ways.take(over);
        Pose start = over.whereabouts.lastJudged();
        if ((start != null || due.contains(over)) && heir.whereabouts.lastJudged() == null) {
            List<Pose> own = ways.take(heir);
            heir.whereabouts.beginAt(start);
            heir.whereabouts.forgetBearings();
            heir.progress = over.progress;
            way.forEach(update -> ways.add(heir, update));
            own.stream().filter(update -> update.timeMs > over.pose.timeMs).forEach(update -> ways.add(heir, update));
            callIfDue(heir);
        }
    }

    /** Deletes the contact of a track that no other here takes the place of. */
    void close(Contact over, boolean goesOnElsewhere) {
        boolean isDue = due.remove(over);
        Doubt doubt = isDue ? Doubt.NONE : wasAnObject(over) ? Doubt.DOUBLE : Doubt.STRAY;
        List<Pose> way = Ways.of(over);
        bearers.noteEnded(over);
        boolean isCalled =
                !goesOnElsewhere && !way.isEmpty() && (doubt != Doubt.STRAY || over.pose.identity != Identity.NONE);
        if (isCalled && !endedWays.hasRoom()) {
            contacts.release(over.pose.track);
        } else {
            var _ = ways.take(over);
            contacts.delete(over);
        }
        if (isCalled) {
            call(new Ended(over, way, doubt));
        }
    }

    private void call(Ended over) {
        endedWays.put(over);
        if (over.doubt() != Doubt.STRAY) {
            ended.add(over);
            return;
        }
        bearers.ask(over.contact().pose.identity, isBorne -> {
            if (isBorne == Bearers.Answer.YES) {
                endedWays.delete(over);
            } else {
                over.contact().pose.mayBeAStray = isBorne == Bearers.Answer.UNKNOWN;
                ended.add(over);
            }
        });
    }

    /** For a track that ends in doubt. Clutter, and a fix that has missed its ship, are never confirmed and have few updates. */
    private static boolean wasAnObject(Contact over) {
        return !over.way.isEmpty()
                && (over.whereabouts.lastJudged() != null
                        || over.way.getLast().doubt().updates() >= STEADY_UPDATES);
    }

    private void callIfDue(Contact contact) {
        for (Ways.Waypoint point : contact.way.reversed()) {
            Pose update = point.pose();
            contact.isBelieved |= point.doubt().updates() >= STEADY_UPDATES
                    && update.timeMs - point.doubt().sinceMs() >= LONGEST_DOUBT_MS;
            if (update.isLive || contact.isBelieved) {
                due.add(contact);
                return;
            }
        }
    }

    /** Returns how many of the updates have been judged in full. */
    private int replay(Contact contact, List<Pose> way) {
        budget.spend(COST_OF_A_WAYPOINT * way.size());
        Pose newest = contact.pose.copy();
        int judged = 0;
        for (; judged < way.size(); judged++) {
            contact.pose.set(way.get(judged));
            if (!judge.judge(contact)) {
                break;
            }
        }
        contact.pose.set(newest);
        return judged;
    }
}
