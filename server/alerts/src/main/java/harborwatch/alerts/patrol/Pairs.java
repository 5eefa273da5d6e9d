package harborwatch.alerts.patrol;

import harborwatch.alerts.patrol.Holds.Truth;
import harborwatch.alerts.patrol.Whereabouts.Bearing;
import harborwatch.alerts.rules.Limit;
import harborwatch.alerts.rules.Rule;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.model.ByteReader;
import harborwatch.model.CellMap;
import harborwatch.model.Sections;
import harborwatch.model.alert.Cause;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.Collection;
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
    private static final int MOST_PAIRS_A_SWEEP = 1_000_000;
    private static final int MOST_OF_A_TRACK_AND_RULE = 20;

    private final int shard;
    private final Contacts contacts;
    private final Holds holds;
    private final Supplier<CellMap> cells;
    private final Long2ObjectMap<Target> foreign = new Long2ObjectOpenHashMap<>();
    private Neighbours neighbours;
    /** The pairs that have been looked at, less what each sweep since then was allowed. */
    private long owed;

    // Since the last sweep: the tracks that have ended here, those that have anywhere, and the shards that were told of
    // any.
    private final LongList endedHere = new LongArrayList();
    private final LongSet ended = new LongOpenHashSet();
    private final BitSet told = new BitSet();

    Pairs(int shard, Contacts contacts, Holds holds, Supplier<CellMap> cells) {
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

    void read(int sender, Sections bulletin, long nowMs) {
        for (ByteReader in = bulletin.reader(Bulletin.TARGETS); in.remaining() > 0; ) {
            Target target = Target.read(in, sender, nowMs);
            foreign.put(target.track(), target);
        }
        for (ByteReader in = bulletin.reader(Bulletin.ENDED); in.remaining() > 0; ) {
            ended.add(in.getVarint());
        }
    }

    void sweep(Rulebook book, long nowMs, IntFunction<Bulletin> bulletins) {
        owed = Math.max(0, owed - MOST_PAIRS_A_SWEEP);
        if (owed > 0) {
            return;
        }
        foreign.values()
                .removeIf(target -> Math.abs(nowMs - target.toldMs()) > TOLD_FOR_MS
                        || ended.contains(target.track())
                        || contacts.find(target.track()) != null);
        var all = new Long2ObjectOpenHashMap<Target>(
                foreign.size() + contacts.all().size());
        all.putAll(foreign);
        for (Contact contact : contacts.all()) {
            if (contact.pose.timeMs == 0) {
                // It has another's holds, and no update yet.
                continue;
            }
            Bearing[] bearings = contact.whereabouts.takeBearings(book, contact.holds);
            if (contact.whereabouts.isNearPairs() || contact.holds.stream().anyMatch(hold -> hold.other != 0)) {
                all.put(contact.pose.track, targetOf(contact, bearings, nowMs));
            }
        }
        var heirs = new Long2ObjectOpenHashMap<Target>();
        all.values().stream()
                .filter(target -> target.former() != 0)
                .forEach(target -> heirs.put(target.former(), target));
        heirs.keySet().forEach((long former) -> all.remove(former));

        for (Contact contact : contacts.all()) {
            for (Hold hold : contact.holds.isEmpty() ? List.<Hold>of() : List.copyOf(contact.holds)) {
                Rule rule = hold.other == 0 ? null : book.rule(hold.rule);
                Target own = rule == null ? null : all.get(contact.pose.track);
                if (rule != null && own != null && contact.holds.contains(hold)) {
                    review(contact, hold, rule, own, heirs.getOrDefault(hold.other, all.get(hold.other)), book);
                }
            }
        }
        search(all.values(), book, nowMs, bulletins);
        ended.clear();
    }

    private Target targetOf(Contact contact, Bearing[] bearings, long nowMs) {
        var rules = new LongArrayList(0);
        for (Bearing bearing : bearings) {
            for (Rule rule : bearing.isInside() ? bearing.zone.rules() : List.<Rule>of()) {
                if (rule.isAboutPairs() && contact.pose.isSubjectTo(rule, nowMs)) {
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
        return Target.of(contact.pose, shard, nowMs, contact.former, rules, claims);
    }

    private void review(Contact contact, Hold held, Rule rule, Target own, @Nullable Target other, Rulebook book) {
        if ((other == null) != (held.quietMs != 0)) {
            held.quietMs = other == null ? own.toldMs() : 0;
            holds.touch(contact);
        }
        if (other == null) {
            if (ended.contains(held.other) || Math.abs(own.toldMs() - held.quietMs) > MISSED_FOR_MS) {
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
        Encounter encounter = Encounter.of(own, other);
        Truth truth = encounter.judge(rule, book, hold.isRaised);
        if (truth == Truth.YES && !hold.isRaised && !applies(rule.key(), own, other)) {
            truth = Truth.DOUBTFUL;
        }
        holds.follow(contact, rule, other.pose(), truth, encounter.timeMs(), encounter.afterMs(rule));
    }

    private static boolean hasRoom(Contact contact, long rule) {
        return contact.holds.stream().filter(hold -> hold.rule == rule).count() < MOST_OF_A_TRACK_AND_RULE;
    }

    private static boolean applies(long rule, Target one, Target other) {
        return one.pose().isLive
                && other.pose().isLive
                && (one.rules().contains(rule) || other.rules().contains(rule));
    }

    /** Looks for new pairs, and tells the neighbours. */
    private void search(Collection<Target> all, Rulebook book, long nowMs, IntFunction<Bulletin> bulletins) {
        double aheadS =
                book.has(Cause.COLLISION) ? Math.max(Encounter.DEFAULT_TCPA_S, book.greatestOfPairs(Limit.TCPA_S)) : 0;
        double withinM = Math.max(
                Encounter.DEFAULT_WITHIN_M,
                Math.max(book.greatestOfPairs(Limit.CPA_M), book.greatestOfPairs(Limit.WITHIN_M)));
        // No two that close more slowly are about to collide. The rest allows for rounding.
        double leastMps = book.has(Cause.MEET) ? 0 : 0.99 * Conduct.RESTING_MPS;
        var met = new Long2ObjectOpenHashMap<BitSet>();
        new Sweep(all, nowMs + TOLD_FOR_MS + (long) (1000 * aheadS), withinM).forEachPair(leastMps, (one, other) -> {
            owed++;
            Target lower = one.track() < other.track() ? one : other;
            Target higher = one.track() < other.track() ? other : one;
            if (lower.shard() == shard) {
                consider(lower, higher, book);
            } else if (higher.shard() == shard) {
                met.computeIfAbsent(higher.track(), _ -> new BitSet()).set(lower.shard());
            }
        });

        told.stream()
                .forEach(other -> endedHere.forEach(
                        (long track) -> bulletins.apply(other).ended.putVarint(track)));
        endedHere.clear();
        told.clear();
        neighbours = neighbours.on(cells.get());
        for (Target target : all) {
            if (target.shard() == shard) {
                double reachM =
                        2 * Math.max(USUAL_MPS, target.pose().speedMps()) * aheadS + withinM + OUTSIDE_ITS_CELLS_M;
                tell(target, Objects.requireNonNullElseGet(met.get(target.track()), BitSet::new), reachM, bulletins);
            }
        }
    }

    private void tell(Target target, BitSet receivers, double reachM, IntFunction<Bulletin> bulletins) {
        for (int other : neighbours.within(target.pose(), Math.min(FURTHEST_M, reachM))) {
            receivers.set(other);
        }
        receivers.clear(shard);
        for (int other = receivers.nextSetBit(0); other >= 0; other = receivers.nextSetBit(other + 1)) {
            target.write(bulletins.apply(other).targets);
        }
        told.or(receivers);
    }

    private void consider(Target own, Target other, Rulebook book) {
        if (own.rules().isEmpty() && other.rules().isEmpty()) {
            return;
        }
        Encounter encounter = Encounter.of(own, other);
        int ownRules = own.rules().size();
        for (int i = 0; i < ownRules + other.rules().size(); i++) {
            long key = i < ownRules ? own.rules().getLong(i) : other.rules().getLong(i - ownRules);
            Rule rule = i >= ownRules && own.rules().contains(key) ? null : book.rule(key);
            if (rule != null
                    && encounter.judge(rule, book, false) == Truth.YES
                    && applies(key, own, other)
                    && !other.claims(key, own)
                    && hasRoom(contacts.of(own.track()), key)
                    && rule.schedule().holdsAt(own.toldMs())) {
                holds.follow(
                        contacts.of(own.track()),
                        rule,
                        other.pose(),
                        Truth.YES,
                        encounter.timeMs(),
                        encounter.afterMs(rule));
            }
        }
    }
}
