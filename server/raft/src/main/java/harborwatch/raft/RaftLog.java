package harborwatch.raft;

import static harborwatch.raft.Invariant.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One replica's log as Raft sees it: the terms and memberships since the checkpoint, and the newest entries themselves.
 *
 * <ul>
 *   <li>Indexes are consecutive, and terms never fall.
 *   <li>The commit index never falls, and never passes what is durable here. Nothing up to it is ever truncated.
 *   <li>Every entry that is not yet durable is in memory.
 * </ul>
 */
final class RaftLog {
    private static final long MOST_DURABLE_BYTES_KEPT = 16 << 20;
    private static final int BYTES_PER_ENTRY = 1024;

    private Voters firstVoters;
    /** The term from each index on. The first key is the earliest entry whose term is known. */
    private final NavigableMap<Long, Long> terms = new TreeMap<>();

    private final NavigableSet<Long> eras = new TreeSet<>();
    private final List<Entry.Members> memberships;
    private final List<Entry> recent = new ArrayList<>();
    private long recentBytes;
    private long firstIndex;
    private LogEnd end;
    private long durableIndex;
    private long commitIndex;

    RaftLog(Saved saved, List<Integer> firstVoters) {
        this.firstVoters = Voters.of(firstVoters);
        memberships = new ArrayList<>(saved.members());
        firstIndex = saved.firstIndex();
        end = saved.checkpoint();
        commitIndex = end.index();
        check(firstIndex <= commitIndex + 1, "the log has a gap before entry", firstIndex);
        terms.put(end.index(), end.term());
        saved.forks().forEach(fork -> eras.add(Eras.of(fork.term())));
        if (end.index() >= 0) {
            eras.add(Eras.of(end.term()));
        }
        for (LogEnd next : saved.termEnds()) {
            extendTo(next);
        }
        durableIndex = end.index();
    }

    static int size(Entry entry) {
        return BYTES_PER_ENTRY
                + (entry instanceof Entry.Data data ? data.payload().remaining() : 0);
    }

    LogEnd end() {
        return end;
    }

    long firstIndex() {
        return firstIndex;
    }

    long durableIndex() {
        return durableIndex;
    }

    long commitIndex() {
        return commitIndex;
    }

    Lineage lineage() {
        return new Lineage(List.copyOf(eras), settledEra());
    }

    /** The commit index is not stored. But no term has a second entry before something is committed in its era. */
    long settledEra() {
        long last = end.index();
        for (Map.Entry<Long, Long> first = terms.lastEntry();
                first != null && last >= 0;
                first = terms.lowerEntry(first.getKey())) {
            if (first.getKey() < last || first.getKey() <= commitIndex) {
                return Eras.of(first.getValue());
            }
            last = first.getKey() - 1;
        }
        return -1;
    }

    void setFirstVoters(List<Integer> nodes) {
        firstVoters = Voters.of(nodes);
    }

    Voters voters() {
        return memberships.isEmpty() ? firstVoters : memberships.getLast().voters();
    }

    /** Of the incoming voters. Only for pacing, since joint voters need more. */
    int majority() {
        return voters().incoming().size() / 2 + 1;
    }

    boolean areMembersCommitted() {
        return !memberships.isEmpty() && memberships.getLast().index() <= commitIndex;
    }

    /** False beyond the end, and for what was in the checkpoint at the start or has been cut since. */
    boolean knowsTermAt(long index) {
        return index >= terms.firstKey() && index <= end.index();
    }

    LogEnd at(long index) {
        if (index == end.index()) {
            return end;
        }
        check(knowsTermAt(index), "no term is known for entry", index);
        return new LogEnd(terms.floorEntry(index).getValue(), index);
    }

    /** The last index up to this one at which the log could agree with one that holds this entry. */
    long lastPossibleMatch(LogEnd theirs) {
        long index = Math.min(theirs.index(), end.index());
        while (knowsTermAt(index) && at(index).term() > theirs.term()) {
            index = terms.floorKey(index) - 1;
        }
        return index;
    }

    long firstInMemory() {
        return end.index() + 1 - recent.size();
    }

    @Nullable
    Entry inMemory(long index) {
        return index < firstInMemory() || index > end.index() ? null : recent.get((int) (index - firstInMemory()));
    }

    /** Of the entries from this one on. Very many, if it has left memory. */
    long bytesFrom(long first) {
        if (first < firstInMemory()) {
            return Integer.MAX_VALUE;
        }
        long bytes = 0;
        for (int i = (int) (first - firstInMemory()); i < recent.size(); i++) {
            bytes += size(recent.get(i));
        }
        return bytes;
    }

    /** Entries in memory, until they add up to {@code maxBytes}. */
    List<Entry> slice(long first, long last, long maxBytes) {
        int from = (int) (first - firstInMemory());
        int to = from;
        for (long bytes = 0; to - from <= last - first && bytes < maxBytes; to++) {
            bytes += size(recent.get(to));
        }
        return to == from + 1 ? List.of(recent.get(from)) : List.copyOf(recent.subList(from, to));
    }

    void append(Entry entry) {
        check(entry.index() == end.index() + 1, "the log does not end before entry", entry.index());
        extendTo(entry.end());
        recent.add(entry);
        recentBytes += size(entry);
        if (entry instanceof Entry.Members members) {
            memberships.add(members);
        }
    }

    private void extendTo(LogEnd next) {
        check(next.term() >= end.term() && next.index() > end.index(), "the log goes back at entry", next.index());
        if (next.term() > end.term()) {
            terms.put(end.index() + 1, next.term());
            eras.add(Eras.of(next.term()));
        }
        end = next;
    }

    void truncateFrom(long index) {
        if (index <= commitIndex) {
            throw new DivergedException(index);
        }
        forget((int) Math.max(0, index - firstInMemory()), recent.size());
        end = at(index - 1);
        terms.tailMap(index).clear();
        eras.tailSet(Eras.of(end.term()), index == 0).clear();
        memberships.removeIf(members -> members.index() >= index);
        durableIndex = Math.min(durableIndex, index - 1);
    }

    void onDurable(long index) {
        check(index <= end.index(), "a write went beyond the log, to entry", index);
        durableIndex = Math.max(durableIndex, index);
    }

    void commit(long index) {
        check(index <= durableIndex, "a commit would pass the disk, at entry", index);
        commitIndex = Math.max(commitIndex, index);
    }

    /** Lets go of the durable entries up to here, and of more if they take too much memory. */
    void release(long upTo) {
        int count = 0;
        long bytesLeft = recentBytes;
        for (Entry entry : recent) {
            if (entry.index() > durableIndex || (entry.index() > upTo && bytesLeft <= MOST_DURABLE_BYTES_KEPT)) {
                break;
            }
            bytesLeft -= size(entry);
            count++;
        }
        if (count > 0) {
            forget(0, count);
        }
    }

    private void forget(int from, int to) {
        List<Entry> gone = recent.subList(from, to);
        gone.forEach(entry -> recentBytes -= size(entry));
        gone.clear();
    }

    void onCut(long first) {
        check(first <= commitIndex + 1, "the log was cut beyond its commit, before entry", first);
        firstIndex = Math.max(firstIndex, first);
        if (knowsTermAt(first - 1)) {
            terms.put(first - 1, at(first - 1).term());
            terms.headMap(first - 1).clear();
        }
        while (memberships.size() > 1 && memberships.get(1).index() <= commitIndex) {
            memberships.removeFirst();
        }
    }
}
