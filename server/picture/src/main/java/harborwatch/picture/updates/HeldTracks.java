package harborwatch.picture.updates;

import harborwatch.model.TrackRows;
import harborwatch.picture.follow.CommitReader;
import harborwatch.picture.follow.Feeds;
import harborwatch.picture.updates.Cursor.Adoption;
import harborwatch.stream.commit.Arrival;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The tracks that a {@link Bypass} holds back, each from its first version after a handoff. A cursor must fit an address, so it
 * has the ids of only a few. For the rest it names the commits that adopted them, which a resumed stream reads again.
 */
final class HeldTracks {
    private static final int MOST_NAMED = 200;

    private static final long NOT_HELD = Long.MAX_VALUE;

    private record Recall(Adoption adoption, CommitReader reader) {}

    private final Feeds feeds;
    private final SortedMap<Long, Long> named;
    private final Map<Long, Long> unnamed = new HashMap<>();
    private final List<Adoption> adoptions;
    private final List<Recall> recalls = new ArrayList<>();

    HeldTracks(Feeds feeds, Cursor after) {
        this.feeds = feeds;
        named = new TreeMap<>(after.held());
        adoptions = new ArrayList<>(after.adoptions());
        adoptions.forEach(each -> recalls.add(new Recall(each, new CommitReader(feeds, each.shard(), each.after()))));
    }

    /** Returns true once the ids of the cursor's adoptions are known. Until then no row may be given. */
    boolean recall() {
        recalls.removeIf(this::readOn);
        return recalls.isEmpty();
    }

    Stream<CommitReader> readers() {
        return recalls.stream().map(Recall::reader);
    }

    void addTo(Cursor cursor) {
        cursor.held().putAll(named);
        cursor.adoptions().addAll(adoptions);
    }

    /**
     * @param before the place of the commit before that one
     * @param reached by shard, how far the stream has come
     */
    void add(List<Arrival> arrivals, LogPosition before, Commit commit, IntToLongFunction reached) {
        if (canName(arrivals)) {
            hold(arrivals.stream(), commit, named);
        } else {
            arrivals.stream().mapToInt(Arrival::fromShard).distinct().forEach(sender -> {
                long last = commit.position().sequence();
                extend(new Adoption(commit.shard(), before, last, sender, reached.applyAsLong(sender)));
            });
            hold(arrivals.stream(), commit, unnamed);
        }
    }

    boolean holds(TrackRows rows, int row) {
        Long track = rows.id(row);
        return rows.version(row)
                >= Math.min(named.getOrDefault(track, NOT_HELD), unnamed.getOrDefault(track, NOT_HELD));
    }

    void clear() {
        named.clear();
        unnamed.clear();
        adoptions.clear();
    }

    private boolean canName(List<Arrival> arrivals) {
        return named.size() + arrivals.size() <= MOST_NAMED;
    }

    /** So one loss of a shard takes one adoption for each of its neighbours, however many commits they were. */
    private void extend(Adoption next) {
        for (int i = 0; i < adoptions.size(); i++) {
            Adoption old = adoptions.get(i);
            if (old.shard() == next.shard() && old.sender() == next.sender() && old.lostAfter() == next.lostAfter()) {
                adoptions.set(i, new Adoption(old.shard(), old.after(), next.last(), old.sender(), old.lostAfter()));
                return;
            }
        }
        adoptions.add(next);
    }

    private boolean readOn(Recall recall) {
        CommitReader reader = recall.reader;
        feeds.want(reader.shard(), feeds.loop().nowMs());
        while (reader.position().sequence() < recall.adoption.last()) {
            Commit commit = reader.peek();
            if (commit == null) {
                return false;
            }
            int sender = recall.adoption.sender();
            hold(
                    commit.ledgerWithoutIds().arrivals().stream().filter(arrival -> arrival.fromShard() == sender),
                    commit,
                    unnamed);
            reader.take(commit);
        }
        return true;
    }

    /** The commit that adopts a track publishes it. */
    private static void hold(Stream<Arrival> arrivals, Commit commit, Map<Long, Long> into) {
        Set<Long> arrived = arrivals.map(Arrival::track).collect(Collectors.toSet());
        TrackRows rows = commit.tracks();
        for (int row = 0; row < rows.size(); row++) {
            if (arrived.contains(rows.id(row))) {
                into.merge(rows.id(row), rows.version(row), Math::min);
            }
        }
    }
}
