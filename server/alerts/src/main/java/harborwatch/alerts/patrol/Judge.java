package harborwatch.alerts.patrol;

import harborwatch.alerts.patrol.Holds.Truth;
import harborwatch.alerts.patrol.Whereabouts.Bearing;
import harborwatch.alerts.rules.Rule;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.alerts.rules.Schedule;
import harborwatch.alerts.rules.ZoneHistory.FormerShape;
import harborwatch.model.alert.Cause;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Holds one track against the zones and watch lists. */
final class Judge {
    private final Holds holds;
    private final Conduct conduct;
    private final Anchors anchors;
    private final Transponders transponders;
    private final Alerter alerter;
    private final Budget budget;
    private final Quota quota;
    private final Consumer<Contact> onJudged;
    private Edition edition = Edition.BLANK;
    private long nowMs;

    Judge(
            Holds holds,
            Transponders transponders,
            Alerter alerter,
            Budget budget,
            Quota quota,
            Consumer<Contact> onJudged) {
        this.onJudged = onJudged;
        this.quota = quota;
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

    /** Whether judging the contact's pose takes no work, as for most updates. */
    boolean isRoutine(Contact contact) {
        return !hasChanged(contact)
                && contact.whereabouts.isSettledUnder(edition.book())
                && edition.book().listing(contact.pose.listedAs).isEmpty();
    }

    /**
     * Judges the contact's pose, and the way there from the last that was judged. Returns false if the budget has cut that short, and
     * the next call must go on with the same pose.
     */
    boolean judge(Contact contact) {
        Pose pose = contact.pose;
        Rulebook book = edition.book();
        boolean isRenamed = pose.identity != contact.judgedIdentity;
        if (hasChanged(contact)) {
            contact.wasCorrected = pose.isCorrected;
            contact.judgedIdentity = pose.identity;
            contact.judgedKind = pose.kind;
            contact.whereabouts.unsettle();
        }
        if (isRenamed && !contact.holds.isEmpty()) {
            var _ = dropWhatIsRepealed(contact);
            alerter.describe(pose);
        }
        Set<String> redrawn = contact.whereabouts.findRedrawn(book, budget);
        if (contact.progress.entries() == 0 && !(contact.whereabouts.isSettledUnder(book) && redrawn.isEmpty())) {
            boolean isDone = judgeByZones(contact, redrawn);
            quota.trim(contact.whereabouts);
            if (!isDone) {
                return false;
            }
        }
        if (!judgeByLists(contact)) {
            return false;
        }
        contact.progress = Progress.NONE;
        onJudged.accept(contact);
        contact.whereabouts.noteJudged(nowMs);
        return true;
    }

    /** Returns false if the budget has cut that short. */
    boolean dropWhatIsRepealed(Contact contact) {
        Rulebook book = edition.book();
        contact.mayLapse = false;
        budget.spend(contact.holds.size());
        Set<Long> listedBy =
                book.listing(contact.pose.listedAs).stream().map(Rule::key).collect(Collectors.toSet());
        for (int i = contact.holds.size() - 1; i >= 0; i--) {
            if (budget.isOverdrawn()) {
                contact.mayLapse = true;
                return false;
            }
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
                var _ = holds.binds(contact, rule, hold, null, listedBy.contains(rule.key()));
            }
        }
        return true;
    }

    private static boolean hasChanged(Contact contact) {
        Pose pose = contact.pose;
        return pose.identity != contact.judgedIdentity
                || pose.kind != contact.judgedKind
                || pose.isCorrected != contact.wasCorrected;
    }

    private boolean judgeByZones(Contact contact, Set<String> redrawn) {
        String done = contact.progress.zone();
        for (Bearing bearing : contact.whereabouts.listBearings(edition.book(), contact.holds, redrawn, budget)) {
            if (!done.isEmpty() && bearing.zone.id().compareTo(done) <= 0) {
                continue;
            }
            bearing.take(budget);
            boolean isRedrawn = redrawn.contains(bearing.zone.id());
            if (!bearing.isSettled || isRedrawn) {
                List<FormerShape> formers = contact.whereabouts.formerShapesOf(bearing.zone, nowMs);
                long redrawnMs = contact.whereabouts.wasClearUntil(formers, budget);
                boolean isAway = bearing.isAway() && contact.holds.isEmpty() && !isRedrawn;
                budget.spend(bearing.zone.rules().size() * contact.costOfARule());
                for (Rule rule : isAway ? List.<Rule>of() : bearing.zone.rules()) {
                    apply(rule, contact, bearing, redrawnMs, isRedrawn ? formers : List.of());
                }
                bearing.isSettled = Settling.isSettled(contact, bearing);
            }
            if (budget.isOverdrawn()) {
                contact.progress = new Progress(bearing.zone.id(), 0);
                return false;
            }
        }
        contact.whereabouts.settle();
        return true;
    }

    private boolean judgeByLists(Contact contact) {
        List<Rule> entries = edition.book().listing(contact.pose.listedAs);
        for (int entry = contact.progress.entries(); entry < entries.size(); entry++) {
            Rule rule = entries.get(entry);
            budget.spend(contact.costOfARule());
            boolean isListed = rule.schedule().holdsAt(nowMs)
                    && (contact.hold(rule.key(), 0) != null || quota.admits(rule, contact));
            holds.follow(contact, rule, null, isListed ? Truth.YES : Truth.NO, contact.pose.timeMs, 0);
            if (budget.isOverdrawn()) {
                contact.progress = new Progress("", entry + 1);
                return false;
            }
        }
        return true;
    }

    private void apply(Rule rule, Contact contact, Bearing bearing, long redrawnMs, List<FormerShape> formers) {
        if (rule.isAboutPairs()) {
            return;
        }
        Hold hold = contact.hold(rule.key(), 0);
        if (!holds.binds(contact, rule, hold, null, contact.pose.isSubjectTo(rule))
                || (hold == null && !bearing.isAway() && !quota.admits(rule, contact))) {
            return;
        }
        long putMs = bearing.zone.history().sinceMs(rule.on(), nowMs);
        bearing.sinceMs = Math.max(redrawnMs, contact.whereabouts.wasReportedSince(putMs) ? 0 : putMs);
        if (!formers.isEmpty() && conduct.mayMissAPassage(rule, bearing)) {
            judgeByFormerShapes(rule, contact, formers);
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

    private void judgeByFormerShapes(Rule rule, Contact contact, List<FormerShape> formers) {
        for (FormerShape former : formers) {
            Long sinceMs = former.sinceMs().get(rule.on());
            if (sinceMs != null) {
                Bearing bearing = contact.whereabouts.takeBearingTo(former, rule, budget);
                bearing.sinceMs = sinceMs;
                if (conduct.judgeByFormerShape(contact, rule, bearing, former.untilMs())) {
                    return;
                }
            }
        }
    }
}
