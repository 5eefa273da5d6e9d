package harborwatch.alerts.patrol;

import harborwatch.alerts.patrol.Holds.Truth;
import harborwatch.alerts.patrol.Whereabouts.Bearing;
import harborwatch.alerts.rules.Rule;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.alerts.rules.Schedule;
import harborwatch.model.alert.Cause;
import java.util.List;

/** Holds one track against the zones and watch lists. */
final class Judge {
    private final Holds holds;
    private final Conduct conduct;
    private final Anchors anchors;
    private final Transponders transponders;
    private final Alerter alerter;
    private final Budget budget;
    private Edition edition = Edition.BLANK;
    private long nowMs;

    Judge(Holds holds, Transponders transponders, Alerter alerter, Budget budget) {
        this.holds = holds;
        this.transponders = transponders;
        this.alerter = alerter;
        this.budget = budget;
        conduct = new Conduct(holds);
        anchors = new Anchors(holds);
    }

    void beginStep(Edition current, long stepMs) {
        edition = current;
        nowMs = stepMs;
    }

    /** Judges the contact's pose, and the way there from the last that was judged. */
    void judge(Contact contact) {
        Pose pose = contact.pose;
        Rulebook book = edition.book();
        boolean isRenamed = pose.identity != contact.judgedIdentity;
        if (isRenamed || pose.kind != contact.judgedKind || pose.isCorrected != contact.wasCorrected) {
            contact.wasCorrected = pose.isCorrected;
            contact.judgedIdentity = pose.identity;
            contact.judgedKind = pose.kind;
            contact.whereabouts.unsettle();
        }
        if (isRenamed && !contact.holds.isEmpty()) {
            dropWhatIsRepealed(contact);
            alerter.describe(pose);
        }
        if (!contact.whereabouts.isSettledUnder(book)) {
            judgeByZones(contact);
        }
        contact.whereabouts.noteJudged();
        for (Rule rule : book.listing(pose.listedAs)) {
            budget.spend(contact.costOfARule());
            holds.follow(contact, rule, null, rule.schedule().holdsAt(nowMs) ? Truth.YES : Truth.NO, pose.timeMs, 0);
        }
    }

    void dropWhatIsRepealed(Contact contact) {
        Rulebook book = edition.book();
        contact.mayLapse = false;
        budget.spend(contact.holds.size());
        for (int i = contact.holds.size() - 1; i >= 0; i--) {
            Hold hold = contact.holds.get(i);
            Rule rule = book.rule(hold.rule);
            boolean isRepealed = rule == null
                    ? hold.edition <= edition.version()
                    : !rule.isAboutAMoment() && !rule.schedule().holdsAt(nowMs);
            contact.mayLapse |= rule == null
                    || rule.on() == Cause.LISTED
                    || !rule.schedule().equals(Schedule.ALWAYS);
            if (isRepealed) {
                holds.drop(contact, hold, false);
            } else if (rule != null && rule.on() == Cause.LISTED && contact.pose.timeMs != 0) {
                var _ = holds.binds(
                        contact,
                        rule,
                        hold,
                        null,
                        book.listing(contact.pose.listedAs).contains(rule));
            }
        }
    }

    private void judgeByZones(Contact contact) {
        for (Bearing bearing : contact.whereabouts.takeBearings(edition.book(), contact.holds, budget)) {
            if (!bearing.isSettled) {
                budget.spend(bearing.zone.rules().size() * contact.costOfARule());
                for (Rule rule : bearing.isAway() && contact.holds.isEmpty() ? List.<Rule>of() : bearing.zone.rules()) {
                    apply(rule, contact, bearing);
                }
                bearing.isSettled = Settling.isSettled(contact, bearing);
            }
        }
        contact.whereabouts.settle();
    }

    private void apply(Rule rule, Contact contact, Bearing bearing) {
        if (rule.isAboutPairs()) {
            return;
        }
        Hold hold = contact.hold(rule.key(), 0);
        if (!holds.binds(contact, rule, hold, null, contact.pose.isSubjectTo(rule))) {
            return;
        }
        if (!rule.schedule().holdsAt(contact.pose.timeMs)
                || !(rule.isAboutAMoment() || rule.schedule().holdsAt(nowMs))) {
            conduct.judgeAfterHours(contact, rule, bearing);
            return;
        }
        switch (rule.on()) {
            case ENTER -> conduct.enter(contact, rule, bearing);
            case EXIT -> conduct.exit(contact, rule, bearing);
            case CROSS -> conduct.cross(contact, rule, bearing);
            case DWELL -> conduct.dwell(contact, rule, bearing);
            case LOITER -> conduct.loiter(contact, rule, bearing);
            case DRAG -> anchors.drag(contact, rule, bearing, edition.book());
            case DARK -> transponders.dark(contact, rule, bearing);
            case SPOOF -> transponders.spoof(contact, rule, bearing);
            default -> throw new IllegalStateException("a zone has a rule on " + rule.on());
        }
    }
}
