package harborwatch.alerts.patrol;

import harborwatch.alerts.patrol.Holds.Truth;
import harborwatch.alerts.patrol.Whereabouts.Bearing;
import harborwatch.alerts.rules.Rule;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.model.ByteReader;
import harborwatch.model.CellMap;
import harborwatch.model.Sections;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rules about two tracks, which may be on two shards. Each shard tells its neighbours of the tracks that can come near theirs.
 *
 * <ol>
 *   <li>Only the owner of the lower id raises a pair's alert, and not while the other track claims one.
 *   <li>The alert stays with its track when either id changes. If both tracks then have one, the higher cedes its own.
 *   <li>A shard that is silent clears nothing: the alert goes on by what was last heard, or is lost.
 * </ol>
 *
 * <p>Each round gathers the tracks anew, reviews the pairs that have holds, and searches for new ones. Each of these goes on in later
 * steps, and later rounds, until it is done.
 */
final class Pairs {
    private static final long TOLD_FOR_MS = 5_000;
    private static final long MISSED_FOR_MS = 60_000;
    /** Ships are told of as if they could meet one so fast. A faster one's own shard gets an answer, a second later. */
    private static final double USUAL_MPS = 8;

    /** A track is handed over only once it is well outside its shard's cells. */
    private static final double OUTSIDE_ITS_CELLS_M = 500;

    private static final double FURTHEST_M = 250_000;

    // Wide limits over a harbour make millions of pairs, and reports must not wait for those.
    private static final int UNITS_A_ROUND = 2_000_000;
    private static final int COST_OF_A_REVIEW = 4;

    private static final int MOST_OF_A_TRACK_AND_RULE = 20;
    /** The rules that apply here share so many holds equally. That is ten times as many as can have alerts. */
    private static final int MOST_HOLDS = 200_000;

    private final int shard;
    private final Contacts contacts;
    private final Holds holds;
    private final Supplier<CellMap> cells;
    private final Long2ObjectMap<Target> foreign = new Long2ObjectOpenHashMap<>();
    private Neighbours neighbours;
    private final Budget budget;
    private final Quota quota;

    // What is left of this round's units.
    private long forReviews;
    private long forSearch;

    private final Deque<Contact> ungathered = new ArrayDeque<>();
    private final Deque<Contact> unreviewed = new ArrayDeque<>();
    /** Null between two gatherings. */
    private @Nullable Long2ObjectMap<Target> gathered;

    // As of the last gathering: the tracks by their ids and their former ids, the rules on any, and how many holds each
    // has.
    private Long2ObjectMap<Target> all = Long2ObjectMaps.emptyMap();
    private final Long2ObjectMap<Target> heirs = new Long2ObjectOpenHashMap<>();
    private final LongSet rulesHere = new LongOpenHashSet();
    private final Long2IntOpenHashMap holdsByRule = new Long2IntOpenHashMap();

    private @Nullable Sweep sweep;
    private boolean isSweepDue;
    // By track, the shards with a lower one that it may meet: from the last whole search, and from this one.
    private Long2ObjectMap<BitSet> met = Long2ObjectMaps.emptyMap();
    private Long2ObjectMap<BitSet> meeting = new Long2ObjectOpenHashMap<>();

    // Since the last gathering: the tracks that have ended here, those that have anywhere, and the shards that were
    // told of
    // any.
    private final LongList endedHere = new LongArrayList();
    private LongSet ended = new LongOpenHashSet();
    private final BitSet told = new BitSet();
    /** Those that had ended by the last gathering. */
    private LongSet endedBefore = LongSet.of();

    Pairs(int shard, Contacts contacts, Holds holds, Supplier<CellMap> cells, Budget budget, Quota quota) {
        this.quota = quota;
        this.budget = budget;
        this.shard = shard;
        this.contacts = contacts;
        this.holds = holds;
        this.cells = cells;
        neighbours = new Neighbours(cells.get());
    }

    void noteEnded(long track) {
        endedHere.add(track);
        ended.add(track);
    }

    void read(int sender, Sections neighbourSummary, long nowMs) {
        for (ByteReader in = neighbourSummary.reader(NeighbourSummary.TARGETS); in.remaining() > 0; ) {
            Target target = Target.read(in, sender, nowMs);
            foreign.put(target.track(), target);
        }
        for (ByteReader in = neighbourSummary.reader(NeighbourSummary.REMARKS); in.remaining() > 0; ) {
            foreign.get(in.getVarint()).pose().readRemarks(in);
        }
        for (ByteReader in = neighbourSummary.reader(NeighbourSummary.ENDED); in.remaining() > 0; ) {
            ended.add(in.getVarint());
        }
    }

    void step(Rulebook book, long nowMs, boolean isNewRound, IntFunction<NeighbourSummary> neighbourSummaries) {
        if (isNewRound) {
            forReviews = UNITS_A_ROUND;
            forSearch = UNITS_A_ROUND;
            if (gathered == null && unreviewed.isEmpty()) {
                gathered = new Long2ObjectOpenHashMap<>(
                        foreign.size() + contacts.all().size());
                ungathered.addAll(contacts.all());
            }
        }
        budget.renew(forReviews);
        forReviews -= budget.left();
        boolean isGathered = gathered != null && gather(gathered, book, nowMs);
        while (gathered == null && !unreviewed.isEmpty() && !budget.isSpent()) {
            review(unreviewed.remove(), book);
        }
        forReviews += budget.left();

        budget.renew(forSearch);
        forSearch -= budget.left();
        search(book, nowMs);
        forSearch += budget.left();
        if (isGathered) {
            tellNeighbours(book, neighbourSummaries);
        }
    }

    /** Returns true once it has all the tracks. */
    private boolean gather(Long2ObjectMap<Target> into, Rulebook book, long nowMs) {
        while (!ungathered.isEmpty()) {
            if (budget.isSpent()) {
                return false;
            }
            Contact contact = ungathered.remove();
            // One with no time has another's holds, and no update yet.
            if (contact.pose.timeMs != 0 && contacts.has(contact)) {
                Bearing[] bearings =
                        contact.whereabouts.takeBearings(book, contact.holds, !contact.way.isEmpty(), budget);
                quota.trim(contact.whereabouts);
                budget.spend(contact.costOfARule() + bearings.length);
                boolean isPaired = contact.holds.stream().anyMatch(hold -> hold.other != 0);
                if (isPaired) {
                    unreviewed.add(contact);
                }
                if (isPaired || contact.whereabouts.isNearPairs()) {
                    into.put(contact.pose.track, targetOf(contact, bearings, nowMs));
                }
            }
        }
        foreign.values()
                .removeIf(target -> Math.abs(nowMs - target.toldMs()) > TOLD_FOR_MS
                        || ended.contains(target.track())
                        || contacts.find(target.track()) != null);
        into.putAll(foreign);
        all = into;
        gathered = null;
        endedBefore = ended;
        ended = new LongOpenHashSet();
        isSweepDue = true;
        index();
        return true;
    }

    private void index() {
        heirs.clear();
        rulesHere.clear();
        for (Target target : all.values()) {
            rulesHere.addAll(target.rules());
            if (target.former() != 0) {
                heirs.put(target.former(), target);
            }
        }
        heirs.keySet().forEach((long former) -> all.remove(former));
        holdsByRule.clear();
        unreviewed.forEach(contact -> contact.holds.forEach(hold -> holdsByRule.addTo(hold.rule, 1)));
    }

    private void review(Contact contact, Rulebook book) {
        Target own = all.get(contact.pose.track);
        if (own == null || !contacts.has(contact)) {
            return;
        }
        for (Hold hold : List.copyOf(contact.holds)) {
            Rule rule = hold.other == 0 ? null : book.rule(hold.rule);
            if (rule != null && contact.holds.contains(hold)) {
                budget.spend(COST_OF_A_REVIEW + contact.costOfARule());
                review(contact, hold, rule, own, heirs.getOrDefault(hold.other, all.get(hold.other)), book);
            }
        }
    }

    private Target targetOf(Contact contact, Bearing[] bearings, long nowMs) {
        var rules = new LongArrayList(0);
        for (Bearing bearing : bearings) {
            for (Rule rule : bearing.isInside() ? bearing.zone.rules() : List.<Rule>of()) {
                budget.spend(1);
                if (rule.isAboutPairs()
                        && contact.pose.isSubjectTo(rule)
                        && rule.schedule().holdsAt(nowMs)
                        && quota.admitsAboutPairs(rule, rules.size())) {
                    rules.add(rule.key());
                }
            }
        }
        var claims = new LongArrayList(0);
        for (Hold hold : contact.holds) {
            if (hold.other != 0 && hold.isRaised) {
                claims.add(hold.rule);
                claims.add(hold.other);
            }
        }
        Pose pose = contact.pose.copy();
        pose.isBelieved = contact.isBelieved;
        return Target.of(pose, shard, nowMs, contact.former, rules, claims);
    }

    private void review(Contact contact, Hold held, Rule rule, Target own, @Nullable Target other, Rulebook book) {
        if ((other == null) != (held.quietMs != 0)) {
            held.quietMs = other == null ? own.toldMs() : 0;
            holds.touch(contact);
        }
        if (other == null) {
            if (endedBefore.contains(held.other) || Math.abs(own.toldMs() - held.quietMs) > MISSED_FOR_MS) {
                holds.drop(contact, held, true);
            }
            return;
        }
        boolean isHigher = own.track() > other.track();
        if (own.track() == other.track() || (!held.isRaised && (isHigher || other.claims(rule.key(), own)))) {
            holds.drop(contact, held, false);
            return;
        }
        Hold hold = held.other == other.track() ? held : holds.replaceOther(contact, held, other.pose());
        if (isHigher && other.claims(rule.key(), own)) {
            holds.cede(contact, hold, other.shard());
            return;
        }
        if (!holds.binds(contact, rule, hold, other.pose(), !areExcepted(rule, own, other))) {
            return;
        }
        Encounter encounter = Encounter.of(own, other);
        budget.spend(encounter.cost());
        Truth truth = encounter.judge(rule, book, hold.isRaised);
        if (truth == Truth.YES && !hold.isRaised && !applies(rule.key(), own, other)) {
            truth = Truth.DOUBTFUL;
        }
        holds.follow(contact, rule, other.pose(), truth, encounter.timeMs(), encounter.afterMs(rule));
    }

    private boolean hasRoom(Contact contact, long rule) {
        if (holdsByRule.get(rule) >= Math.max(MOST_OF_A_TRACK_AND_RULE, MOST_HOLDS / rulesHere.size())) {
            return false;
        }
        budget.spend(contact.costOfARule());
        return contact.holds.stream().filter(hold -> hold.rule == rule).count() < MOST_OF_A_TRACK_AND_RULE;
    }

    private static boolean areExcepted(Rule rule, Target one, Target other) {
        return Parties.of(one.pose(), other.pose()).areExceptedBy(rule);
    }

    private static boolean applies(long rule, Target one, Target other) {
        return areTwoObjects(one.pose(), other.pose())
                && (one.rules().contains(rule) || other.rules().contains(rule));
    }

    private static boolean areTwoObjects(Pose one, Pose other) {
        return (one.isLive && other.isLive)
                || ((one.isLive || one.isBelieved)
                        && (other.isLive || other.isBelieved)
                        && !one.mayHaveBeen(other)
                        && !other.mayHaveBeen(one));
    }

    /** Looks for new pairs. */
    private void search(Rulebook book, long nowMs) {
        if (sweep == null && isSweepDue) {
            isSweepDue = false;
            Reach reach = Reach.of(rulesHere
                    .longStream()
                    .mapToObj(book::rule)
                    .filter(Objects::nonNull)
                    .toList());
            sweep = new Sweep(
                    all.values(),
                    nowMs + TOLD_FOR_MS + (long) (1000 * reach.aheadS()),
                    reach.withinM(),
                    reach.leastMps());
        }
        if (sweep != null && sweep.advance(budget, (one, other) -> visit(one.track(), other.track(), book))) {
            sweep = null;
            met = meeting;
            meeting = new Long2ObjectOpenHashMap<>();
        }
    }

    /** A long search finds pairs by where they were when it began, but judges them by where they are. */
    private void visit(long one, long other, Rulebook book) {
        budget.spend(1);
        Target lower = all.get(Math.min(one, other));
        Target higher = all.get(Math.max(one, other));
        if (lower == null || higher == null) {
            return;
        }
        if (lower.shard() == shard) {
            consider(lower, higher, book);
        } else if (higher.shard() == shard) {
            meeting.computeIfAbsent(higher.track(), _ -> new BitSet()).set(lower.shard());
        }
    }

    private void tellNeighbours(Rulebook book, IntFunction<NeighbourSummary> neighbourSummaries) {
        Reach reach = Reach.of(book.aboutPairs());
        told.stream()
                .forEach(other -> endedHere.forEach(
                        (long track) -> neighbourSummaries.apply(other).ended.putVarint(track)));
        endedHere.clear();
        told.clear();
        neighbours = neighbours.on(cells.get());
        for (Target target : all.values()) {
            if (target.shard() == shard) {
                double reachM = 2 * Math.max(USUAL_MPS, target.pose().speedMps()) * reach.aheadS()
                        + reach.withinM()
                        + OUTSIDE_ITS_CELLS_M;
                tell(
                        target,
                        Objects.requireNonNullElseGet(met.get(target.track()), BitSet::new),
                        reachM,
                        neighbourSummaries);
            }
        }
    }

    private void tell(
            Target target, BitSet receivers, double reachM, IntFunction<NeighbourSummary> neighbourSummaries) {
        for (int other : neighbours.within(target.pose(), Math.min(FURTHEST_M, reachM))) {
            receivers.set(other);
        }
        receivers.clear(shard);
        for (int other = receivers.nextSetBit(0); other >= 0; other = receivers.nextSetBit(other + 1)) {
            target.write(neighbourSummaries.apply(other).targets);
            target.pose().writeRemarks(neighbourSummaries.apply(other).remarks);
        }
        told.or(receivers);
    }

    private void consider(Target own, Target other, Rulebook book) {
        if (own.rules().isEmpty() && other.rules().isEmpty()) {
            return;
        }
        Encounter encounter = Encounter.of(own, other);
        budget.spend(encounter.cost());
        int ownRules = own.rules().size();
        for (int i = 0; i < ownRules + other.rules().size(); i++) {
            long key = i < ownRules ? own.rules().getLong(i) : other.rules().getLong(i - ownRules);
            Rule rule = i >= ownRules && own.rules().contains(key) ? null : book.rule(key);
            budget.spend(1);
            if (rule == null
                    || encounter.judge(rule, book, false) != Truth.YES
                    || !applies(key, own, other)
                    || areExcepted(rule, own, other)
                    || other.claims(key, own)
                    || !rule.schedule().holdsAt(own.toldMs())) {
                continue;
            }
            Contact contact = contacts.find(own.track());
            if (contact != null
                    && hasRoom(contact, key)
                    && contact.hold(key, other.track()) == null
                    && quota.admits(rule, contact)) {
                holdsByRule.addTo(key, 1);
                holds.follow(contact, rule, other.pose(), Truth.YES, encounter.timeMs(), encounter.afterMs(rule));
            }
        }
    }
}
