package harborwatch.alerts;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import harborwatch.alerts.patrol.Alerter;
import harborwatch.alerts.patrol.Alerter.Occurrence;
import harborwatch.alerts.patrol.Beat;
import harborwatch.alerts.patrol.Heirs;
import harborwatch.alerts.patrol.Patrol;
import harborwatch.alerts.patrol.Pose;
import harborwatch.alerts.rules.Rule;
import harborwatch.model.Tables;
import harborwatch.model.alert.Alert.Origin;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Fleet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives each occurrence that the {@link Patrol} finds one alert. These have cases and room of their own, so that no storm of them
 * can crowd out distress.
 */
final class RuleAlerts implements Alerter {
    static final int MOST_OF_A_RULE = 5_000;

    private static final int MOST_SHARED = 20_000;
    /** Beyond that, there is as much room again for rules that have hardly any. */
    private static final int FEW = 20;

    /** A track and its double pass an edge within this time. */
    private static final long SAME_PASSAGE_MS = 30_000;

    private static final long REVIEW_MS = 2_000;

    /** In place of a rule's key, for the alert that says that rules are crowded out. */
    private static final long CROWDED_OUT = -1;

    private static final String STRAY = "heard only briefly, and a shard that may have its true track did not answer";

    final Cases cases;
    final Patrol patrol;

    private final int shard;
    private final Tables tables;
    private final LongSupplier newIds;
    private final MissingRulesWarning missingRules;
    /** The open alerts, by rule. It is counted again at each review. */
    private final Multiset<Long> open = HashMultiset.create();

    private final Map<Long, Case> storms = new HashMap<>();
    private final Set<Long> unsettled = new LinkedHashSet<>();
    private long nowMs;
    private long reviewedMs;

    RuleAlerts(int shard, Tables tables, Beat beat, LongSupplier newIds) {
        this.shard = shard;
        this.tables = tables;
        this.newIds = newIds;
        cases = new Cases(shard, tables, Table.RULE_CASES);
        patrol = new Patrol(shard, tables, beat, this);
        missingRules = new MissingRulesWarning(shard, cases, newIds, beat.level());
        cases.all().forEach(missingRules::resume);
    }

    /** Returns the cases that have come, or have a new anchor. */
    List<Case> step(Turn turn, Fleet fleet) {
        nowMs = turn.nowMs();
        var heirs = new Heirs(turn.changes(), turn.successions(), fleet);
        List<Case> arrivals = cases.takeArrivals();
        (reviewedMs == 0 ? cases.all() : arrivals).forEach(one -> place(one, heirs));
        settle();
        if (Math.abs(nowMs - reviewedMs) >= REVIEW_MS) {
            review();
        }
        patrol.step(turn.changes(), turn.observations(), heirs, nowMs);
        missingRules.follow(patrol.isUpToDate(), nowMs);
        settle();
        return arrivals;
    }

    @Override
    public void raise(Rule rule, Pose subject, @Nullable Pose other) {
        int ofRule = open.count(rule.key());
        if (ofRule >= MOST_OF_A_RULE || open.size() >= (ofRule < FEW ? 2 : 1) * MOST_SHARED) {
            countInStorm(rule);
            return;
        }
        Case raised = open(rule);
        raised.track = subject.track();
        raised.raisedOn = subject.track();
        raised.alert.track = subject.track();
        raised.alert.identity = subject.identity();
        raised.alert.place = subject.place();
        raised.alert.text = rule.text();
        raised.alert.doubt = subject.mayBeAStray() ? STRAY : null;
        if (other != null) {
            raised.alert.otherTrack = other.track();
            raised.alert.otherIdentity = other.identity();
        }
        cases.add(raised);
    }

    @Override
    public void end(Occurrence occurrence, boolean isLost) {
        activeFor(occurrence).forEach(one -> end(one, isLost));
    }

    private void end(Case one, boolean isLost) {
        one.alert.isActive = false;
        one.alert.isLost = isLost;
        Actions.closeIfDone(one, nowMs);
        cases.touchLazily(one);
    }

    @Override
    public void lose(long track) {
        for (Case one : cases.onTrack(track)) {
            one.track = 0;
            if (one.isActive()) {
                end(one, true);
            }
        }
    }

    @Override
    public void crowdOut(Rule rule) {
        Case told = storms.get(CROWDED_OUT);
        if (told == null || !told.isOpen() || rule.priority().compareTo(told.alert.priority) > 0) {
            count(
                    CROWDED_OUT,
                    rule,
                    "Too many rules lie over one place, so some cannot judge all its tracks. Remove some.");
        }
    }

    @Override
    public void describe(Pose subject) {
        for (Case one : cases.onTrack(subject.track())) {
            if (one.isActive() && subject.identity() != null) {
                if (one.alert.identity != null && !one.alert.identity.equals(subject.identity())) {
                    one.notes.remark("Its identity was %s.".formatted(one.alert.identity), nowMs);
                }
                one.alert.identity = subject.identity();
                cases.touchLazily(one);
            }
        }
    }

    @Override
    public void replaceOther(Occurrence occurrence, Pose other) {
        for (Case one : activeFor(occurrence)) {
            one.alert.otherTrack = other.track();
            one.alert.otherIdentity = other.identity();
            cases.touch(one);
            unsettled.add(one.track);
        }
    }

    @Override
    public void cede(Occurrence occurrence, int toShard) {
        for (Case one : activeFor(occurrence)) {
            String identity = one.alert.identity;
            one.alert.identity = one.alert.otherIdentity;
            one.alert.otherIdentity = identity;
            one.alert.otherTrack = occurrence.track();
            move(one, occurrence.other(), toShard);
        }
    }

    /** A restored cluster has no tracks. */
    void restore(Case restored) {
        cases.add(restored);
        if (restored.isActive()) {
            end(restored, true);
            restored.alert.version++;
        }
    }

    /** One with no anchor on a track has lost its own, or was sent here to be with the track that it names. */
    private void place(Case one, Heirs heirs) {
        if (tables.hasDeparted(one.track)) {
            return;
        }
        if (one.isActive() && one.alert.on != Cause.RULES) {
            // Its end may have been unsaved. With a hold again, it is judged again.
            unsettled.add(one.track);
        }
        if (!one.isOpen() || one.track == one.alert.track) {
            return;
        }
        long heir = heirs.of(one.alert.track);
        if (one.track != 0) {
            one.alert.track = one.track;
            cases.touchLazily(one);
            unsettled.add(one.track);
        } else if (heirs.isHere(heir)) {
            move(one, heir, shard);
        } else if (one.isActive()) {
            heirs.shardOf(heir).ifPresentOrElse(owner -> move(one, heir, owner), () -> end(one, true));
        }
    }

    private void move(Case one, long track, int toShard) {
        one.alert.track = track;
        one.track = toShard == shard ? track : 0;
        cases.send(one, toShard);
        unsettled.add(one.track);
    }

    /** Leaves one alert for each occurrence on the tracks that have been given some. */
    private void settle() {
        for (long track : unsettled) {
            var oldest = new HashMap<Occurrence, Case>();
            for (Case one : cases.onTrack(track).stream()
                    .filter(Case::isOpen)
                    .sorted(Case.OLDEST_FIRST)
                    .toList()) {
                var occurrence = new Occurrence(one.rule, track, one.alert.otherTrack);
                Case older = oldest.get(occurrence);
                if (older != null && areOne(older, one)) {
                    absorb(older, one);
                } else if (older == null || !older.isActive()) {
                    oldest.put(occurrence, one);
                }
                if (one.isActive()) {
                    patrol.noteRaised(occurrence, one.edition, one.alert.raisedMs, one.alert.identity);
                }
            }
        }
        unsettled.clear();
    }

    private static boolean areOne(Case older, Case younger) {
        boolean isOnePassage =
                older.raisedOn != younger.raisedOn && younger.alert.raisedMs - older.alert.raisedMs <= SAME_PASSAGE_MS;
        return younger.isActive() ? older.isActive() : isOnePassage;
    }

    private void absorb(Case older, Case younger) {
        if (older.alert.acknowledged == null) {
            older.alert.acknowledged = younger.alert.acknowledged;
        }
        older.alert.identity = older.alert.identity == null ? younger.alert.identity : older.alert.identity;
        cases.merge(younger, older, nowMs);
        Actions.closeIfDone(older, nowMs);
    }

    private List<Case> activeFor(Occurrence occurrence) {
        return cases.onTrack(occurrence.track()).stream()
                .filter(one ->
                        one.isActive() && one.rule == occurrence.rule() && one.alert.otherTrack == occurrence.other())
                .toList();
    }

    private Case open(Rule rule) {
        var opened = new Case(
                new AlertDraft(newIds.getAsLong(), rule.on(), rule.priority(), nowMs, new Origin(0, 0, nowMs)));
        opened.rule = rule.key();
        opened.edition = patrol.edition();
        opened.alert.zone = rule.owner();
        open.add(rule.key());
        return opened;
    }

    private void countInStorm(Rule rule) {
        long key = storms.size() < FEW || storms.containsKey(rule.key()) ? rule.key() : 0;
        count(
                key,
                rule,
                "Too many alerts are open. This one counts further ones of "
                        + (key == 0 ? "many rules." : "its rule."));
    }

    /** Its alert is inactive, so an acknowledgement closes it, and the next occurrence with no room begins another. */
    private void count(long key, Rule rule, String text) {
        Case storm = storms.get(key);
        if (storm == null || !storm.isOpen()) {
            storm = open(rule);
            storm.rule = key;
            storm.alert.isActive = false;
            storm.alert.text = text;
            storms.put(key, storm);
        }
        if (rule.priority().compareTo(storm.alert.priority) > 0) {
            storm.escalate(rule.priority(), nowMs);
        }
        storm.alert.count++;
        cases.add(storm);
    }

    private void review() {
        reviewedMs = nowMs;
        open.clear();
        storms.clear();
        // A ferry would otherwise carry all its past from shard to shard.
        for (Case past : cases.matching(
                one -> one.track != 0 && !one.isActive() && nowMs - one.alert.raisedMs > 2 * SAME_PASSAGE_MS)) {
            past.track = 0;
            cases.touchLazily(past);
        }
        for (Case one : cases.matching(Case::isOpen)) {
            open.add(one.rule);
            if (one.isStorm()) {
                storms.put(one.rule, one);
            }
            if (Actions.endShelvingIfDue(one, nowMs)) {
                cases.touchLazily(one);
            }
        }
    }
}
