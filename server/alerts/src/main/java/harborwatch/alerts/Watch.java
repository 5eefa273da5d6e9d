package harborwatch.alerts;

import harborwatch.alerts.Mail.Letter;
import harborwatch.alerts.patrol.Beat;
import harborwatch.alerts.patrol.Patrol;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Tables;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.Alert.Origin;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertOutcome.Result;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Finding;
import harborwatch.model.alert.Fleet;
import harborwatch.model.alert.Query;
import harborwatch.model.alert.Signal;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Decides one shard's alerts, a record at a time. Deterministic and single-threaded. All that must last is in the shard's
 * {@link Tables}, so it is committed with the tracks and goes where they go.
 *
 * <ol>
 *   <li>Every call has an alert, unless it is known to be over. Only a person closes one, or a merge with another.
 *   <li>An officer's call is kept as it was made. Nearness never joins, moves or ends it, and neither does time or a cancellation.
 *   <li>One occurrence has one alert, whose version rises with each change.
 *   <li>A track shows an emergency only while its alert does.
 * </ol>
 */
public final class Watch {
    /** No time ends a closed alert, so that a wrong clock cannot delete one. */
    public static final int MOST_CLOSED = 20_000;

    private static final long REVIEW_MS = 500;
    private static final long NAMESAKES_MS = 10_000;
    private static final long LEAP_MS = 60_000;
    private static final long TRIM_MS = 30_000;
    private static final Finding ASK_AGAIN = Finding.of(Finding.Holding.LEAVING);

    private final int shard;
    private final Tables tables;
    private final Predicate<Alert> mayDrop;
    private final RuleAlerts rules;
    private final Cases cases;
    private final Mail mail;
    private final Search search;
    private final KeySearch keySearch;
    private final Raiser raiser;
    private final Endings endings;
    private final Briefing briefing;
    private final Canceller canceller;
    private final Calls calls;
    private final Casualties casualties;
    private final Queries queries;

    /** The tracks that may be out of step with their alerts. */
    private final SortedSet<Long> unsettled = new TreeSet<>();

    private boolean isInRepair;
    private long steppedMs;
    private long reviewedMs;
    private long trimmedMs;

    /**
     * @param stoppedMs the time of the record before
     * @param newIds gives ids that no shard has used
     * @param mayDrop is asked before a closed alert is dropped to keep {@link #MOST_CLOSED}
     */
    public Watch(
            int shard,
            Tables tables,
            long stoppedMs,
            IntSupplier shardCount,
            LongSupplier newIds,
            Predicate<Alert> mayDrop,
            Beat beat) {
        this.shard = shard;
        this.tables = tables;
        steppedMs = stoppedMs;
        this.mayDrop = mayDrop;
        cases = new Cases(shard, tables, Table.CASES);
        mail = new Mail(shard, tables, shardCount);
        search = new Search(shard, cases, mail);
        keySearch = new KeySearch(shard, cases, mail);
        raiser = new Raiser(cases, search, newIds);
        endings = new Endings(shard, tables);
        briefing = new Briefing(shard, tables, endings, mail, shardCount);
        var callers = new Callers(cases);
        canceller = new Canceller(cases, callers, endings, raiser, mail);
        calls = new Calls(cases, callers, endings, canceller, raiser);
        casualties = new Casualties(cases, raiser, canceller);
        rules = new RuleAlerts(shard, tables, beat, newIds);
        queries = new Queries(
                cases,
                rules,
                mail,
                callers,
                new Memory(tables, canceller),
                calls,
                canceller,
                new SensorAlerts(cases, newIds),
                this::applyRuleVersion);
    }

    public Patrol patrol() {
        return rules.patrol;
    }

    /** For a new tracker: all the tracks that it has been given. */
    public void resume(TrackRows tracks) {
        noteCasualties(tracks);
        cases.all().forEach(one -> unsettled.add(one.track));
        cases.matching(one -> one.track == 0 && one.isActive()).forEach(one -> casualties.noteAnchor(one, steppedMs));
    }

    /** True while alerts have changes that no record has had room for. */
    public boolean hasUnsaved() {
        return cases.hasUnsaved() || rules.cases.hasUnsaved();
    }

    /** Call it once the tables have followed the step's tracks. Returns a finding for each query. */
    public List<Finding> step(Turn turn, Fleet fleet) {
        long nowMs = turn.nowMs();
        if (Math.abs(nowMs - steppedMs) > LEAP_MS) {
            skipTime(nowMs - steppedMs, nowMs);
        }
        steppedMs = nowMs;
        List<Case> arrivals = takeArrivals(fleet, nowMs);
        if (nowMs - reviewedMs >= REVIEW_MS) {
            review(fleet, nowMs);
        }
        List<Letter> letters = mail.take();
        for (Letter letter : letters) {
            letter.endings.forEach(ending -> canceller.take(ending, fleet, nowMs));
            letter.endings.forEach(ending -> canceller.disputeIfANamesakes(ending, fleet, nowMs));
            letter.disputed.forEach(cancellation -> canceller.withdraw(cancellation, nowMs));
            letter.calls.forEach(missed -> queries.hear(missed, letter.from, fleet, nowMs));
            briefing.read(letter);
            search.read(letter, fleet, nowMs);
            keySearch.read(letter, fleet, nowMs);
            letter.shownAgain.forEach((key, track) -> casualties.followUndoing(key, track, letter.from, fleet, nowMs));
        }
        arrivals.forEach(search::noteArrival);
        Set<Long> answered = hear(Heard.in(turn), fleet, nowMs);
        letters.forEach(letter -> letter.calls.forEach(missed -> search.claim(missed.signal(), letter.from, fleet)));
        List<Case> arrivalsOfRules = rules.step(turn, fleet);
        List<Supplier<Finding>> findings = turn.queries().stream()
                .map(query -> answer(query, fleet, nowMs))
                .toList();

        offerCancelledToNamesakes(fleet, nowMs);
        noteCasualties(turn.changes());
        cases.changed().forEach(one -> unsettled.add(one.track));
        unsettled.remove(0L);
        unsettled.forEach(track -> casualties.reconcile(track, answered.contains(track), fleet, nowMs));
        unsettled.clear();
        cases.unpublished().forEach(one -> search.holdBack(one, fleet, nowMs));
        cases.unpublished().forEach(keySearch::announce);

        if (turn.versionSkip() > 0) {
            // A repair takes many records, and each alert skips in the first that has it.
            cases.skipVersions(isInRepair ? arrivals : cases.all(), turn.versionSkip());
            rules.cases.skipVersions(isInRepair ? arrivalsOfRules : rules.cases.all(), turn.versionSkip());
        }
        isInRepair = turn.versionSkip() > 0;
        var origin = new Origin(shard, turn.sequence(), nowMs);
        cases.save(origin);
        rules.cases.save(origin);
        briefing.goOn();
        mail.post();
        return findings.stream().map(Supplier::get).toList();
    }

    private Supplier<Finding> answer(Query query, Fleet fleet, long nowMs) {
        boolean mustWait = query.command() instanceof AlertCommand.Act act
                && (cases.withId(act.alert()) == null ? rules.cases : cases).isStepFull();
        return mustWait ? () -> ASK_AGAIN : queries.answer(query, fleet, nowMs);
    }

    /** One may have appeared since the last review. */
    private void offerCancelledToNamesakes(Fleet fleet, long nowMs) {
        for (Case one : List.copyOf(cases.changed())) {
            Craft craft = one.cancelledMs != 0 && one.published != null && one.published.isActive()
                    ? fleet.craft(one.track)
                    : null;
            if (craft != null) {
                queries.offerToNamesakes(one, craft, fleet, nowMs);
            }
        }
    }

    private boolean applyRuleVersion(long edition) {
        boolean isHere = rules.patrol.edition() >= edition;
        if (isHere) {
            AppliedRuleVersion.raise(shard, tables, edition);
        }
        return isHere;
    }

    /** An outage or a wrong clock is no silence of the casualties. */
    private void skipTime(long leapMs, long nowMs) {
        for (Case one : cases.all()) {
            // One that came from another shard may have missed the leap that is now undone.
            if (one.stands() && (leapMs > 0 || Case.isAhead(one.heardMs, nowMs))) {
                one.heardMs += leapMs;
                cases.touch(one);
            }
        }
    }

    /** Loads the cases that have come, or have a new anchor. */
    private List<Case> takeArrivals(Fleet fleet, long nowMs) {
        List<Case> arrivals = cases.takeArrivals();
        for (Case one : arrivals) {
            casualties.noteAnchor(one, nowMs);
            keySearch.lookHere(one, fleet, nowMs);
            search.lookHere(one, fleet, nowMs);
            canceller.catchUp(one, fleet, nowMs);
            casualties.unite(keySearch.twinsOf(one), fleet, nowMs);
            keySearch.announce(one);
            casualties.unite(search.peersOf(one, fleet, nowMs), fleet, nowMs);
        }
        return arrivals;
    }

    /** Returns the tracks on which a call was found to be over. */
    private Set<Long> hear(List<Heard> signals, Fleet fleet, long nowMs) {
        var answered = new TreeSet<Long>();
        for (Heard heard : signals) {
            Signal signal = heard.signal();
            if (signal.type() == Signal.Type.CANCELLATION) {
                canceller.hear(heard, fleet, nowMs);
                continue;
            }
            var call = new Calls.Call(signal, heard.caller(fleet, nowMs), heard.track(), signal.sensor(), true);
            Ruling ruling = calls.hear(call, fleet, nowMs);
            if (ruling.result() == Result.OVER) {
                answered.add(heard.track());
            } else if (ruling.on() != null) {
                search.awaitSender(ruling.on(), signal, fleet, nowMs);
            }
        }
        return answered;
    }

    private void noteCasualties(TrackRows tracks) {
        for (int row = 0; row < tracks.size(); row++) {
            if (tracks.condition(row) != Condition.NONE
                    && Condition.emergency(tracks.condition(row)) != Emergency.NONE) {
                unsettled.add(tracks.id(row));
            }
        }
    }

    private void review(Fleet fleet, long nowMs) {
        boolean seeksNamesakes = nowMs / NAMESAKES_MS != reviewedMs / NAMESAKES_MS;
        reviewedMs = nowMs;
        List<Case> open = cases.matching(Case::isOpen);
        for (Case one : open) {
            casualties.followUndoing(one, fleet);
            keySearch.lookHere(one, fleet, nowMs);
            search.lookHere(one, fleet, nowMs);
            Craft craft = one.stands() ? fleet.craft(one.track) : null;
            if (craft != null
                    && (one.trace.follow(craft)
                            || craft.shownIdentity() != one.given
                            || casualties.isMistaken(one, craft, fleet))) {
                cases.touchLazily(one);
            }
            if (Actions.endShelvingIfDue(one, nowMs)) {
                cases.touchLazily(one);
            }
            if (one.stands() && Case.isAhead(Math.max(one.heardMs, one.heldUntilMs), nowMs)) {
                one.heardMs = nowMs;
                one.heldUntilMs = 0;
                cases.touch(one);
            }
            boolean isStale = one.stands() && !one.isOfficers() && nowMs - one.heardMs >= Casualties.HOLD_MS;
            if (one.stands() && isStale != one.alert.isStale) {
                one.alert.isStale = isStale;
                cases.touchLazily(one);
            }
            if (craft != null && seeksNamesakes) {
                queries.offerToNamesakes(one, craft, fleet, nowMs);
            }
        }
        search.ask(open, fleet, nowMs);
        keySearch.ask(open, fleet, nowMs);
        raiser.recount(open);
        if (nowMs - trimmedMs >= TRIM_MS) {
            trimmedMs = nowMs;
            cases.trimClosed(MOST_CLOSED, mayDrop);
            rules.cases.trimClosed(MOST_CLOSED, mayDrop);
            endings.trim();
        }
    }
}
