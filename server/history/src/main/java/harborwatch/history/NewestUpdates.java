package harborwatch.history;

import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.model.SearchText;
import harborwatch.model.SearchText.Match;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds tracks' newest updates. Any shard that a track has been on may have an older one, so all are compared. */
final class NewestUpdates {
    /** Two minutes are open at a time, so a track's newest update on a shard is in one of its last two chunks. */
    private static final int CHUNKS_FOR_NEWEST = 2;
    /** An update is filed under a minute that is open when it is committed, so never this long before an earlier one. */
    private static final long OPEN_SPAN_MS = Minute.LENGTH_MS;

    /** Several times the half hour for which the tracker keeps a silent ship. */
    private static final long SURELY_ENDED_MS = 180 * Minute.LENGTH_MS;

    private final Past shards;

    NewestUpdates(Past shards) {
        this.shards = shards;
    }

    Optional<Chunk> of(long id) {
        long[] ids = {id};
        // Most tracks that are asked for are in an open minute, which spares a search of every era.
        List<Chunk> recent = join(ask(ids, Long.MAX_VALUE, Long.MAX_VALUE));
        return (recent.isEmpty() ? ifKept(ask(ids, 0, Long.MAX_VALUE)) : following(recent))
                .stream().findFirst();
    }

    /**
     * Releases before 0.5.0, whose rows lack the flag, stored nothing more of a hidden track once it had changed shard. Clients
     * may have seen later versions than this, so it is no answer. If the track is alive, its next update is stored.
     */
    private static boolean mayHaveUnstoredUpdates(Chunk chunk) {
        return !isFinal(chunk) && !chunk.last().wasEverShown(0);
    }

    /** Of the last tracks that had one of some identities, the latest first. */
    List<Chunk> ofIdentities(List<String> identities, int limit) {
        Comparator<Chunk> latestFirst =
                Comparator.<Chunk>comparingLong(chunk -> chunk.last().time(0)).reversed();
        List<Answer> answers = shards.ask(new Question.Identified(identities, limit));
        List<Chunk> found =
                join(answers).stream().sorted(latestFirst).limit(limit).toList();
        return following(found, restoredAt(answers)).stream()
                .sorted(latestFirst)
                .toList();
    }

    /** The best first, and of those the latest. Some may be on the screens again. */
    History.Matches matching(Question.Departed question) {
        var text = new SearchText(question.text());
        Comparator<Chunk> bestFirst = Comparator.<Chunk, Match>comparing(
                        chunk -> question.match(text, chunk.id(), chunk.identity()))
                .thenComparingLong(chunk -> -chunk.last().time(0));
        List<Answer> answers = shards.ask(question);
        List<Chunk> found = join(answers).stream()
                .sorted(bestFirst)
                .limit(question.tracks())
                .toList();
        return new History.Matches(
                following(found, restoredAt(answers)).stream().sorted(bestFirst).toList(),
                answers.stream().mapToLong(Answer::coveredTo).max().orElseThrow());
    }

    static List<Chunk> join(List<Answer> answers) {
        var paths = new Paths();
        answers.forEach(answer -> answer.chunks().forEach(paths::add));
        return paths.joined();
    }

    /** Or 0, if the cluster came neither from a backup nor from old disks. */
    private static long restoredAt(List<Answer> answers) {
        return answers.stream()
                .mapToLong(answer -> Period.after(answer.holes().outages()))
                .max()
                .orElseThrow();
    }

    /** Given some update of each track. */
    private List<Chunk> following(List<Chunk> known) {
        return following(known, 0);
    }

    /** Any restored update seems final, though another shard may have a later one. */
    private List<Chunk> following(List<Chunk> known, long restoredAt) {
        var newest = new ArrayList<Chunk>();
        var open = new ArrayList<Chunk>();
        var restored = new ArrayList<Chunk>();
        for (Chunk chunk : known) {
            (!isFinal(chunk) ? open : chunk.last().time(0) < restoredAt ? restored : newest).add(chunk);
        }
        newest.addAll(newestUntil(Long.MAX_VALUE, open));
        newest.addAll(newestUntil(restoredAt + OPEN_SPAN_MS, restored));
        return newest;
    }

    private List<Chunk> newestUntil(long time, List<Chunk> known) {
        if (known.isEmpty()) {
            return known;
        }
        long since =
                known.stream().mapToLong(chunk -> chunk.last().time(0)).min().orElseThrow() - OPEN_SPAN_MS;
        return ifKept(ask(known.stream().mapToLong(Chunk::id).toArray(), since, time));
    }

    private List<Answer> ask(long[] ids, long storedSince, long until) {
        return shards.ask(new Question.Tracks(ids, storedSince, until, CHUNKS_FOR_NEWEST));
    }

    /** Shards drop their past at different moments. What one still has may be older than what another has dropped. */
    private static List<Chunk> ifKept(List<Answer> answers) {
        long droppedBefore =
                answers.stream().mapToLong(Answer::droppedBefore).max().orElseThrow();
        long now = answers.stream().mapToLong(Answer::logTime).max().orElseThrow();
        long wholeFrom = Period.after(Period.union(answers.stream()
                .flatMap(answer -> answer.holes().trails().stream())
                .filter(gap -> gap.to() < now)));
        long endedBefore = endedBefore(answers.stream().map(Answer::holes).reduce(Gaps.NONE, Gaps::and), now);
        return join(answers).stream()
                .filter(chunk -> isFinal(chunk) || chunk.last().time(0) >= droppedBefore)
                .filter(chunk -> !chunk.hasOnlyCounts() && !mayHaveUnstoredUpdates(chunk))
                .map(chunk -> isFinal(chunk) || chunk.last().time(0) >= endedBefore ? chunk : chunk.withExpiredEnd())
                .filter(chunk -> isFinal(chunk) || chunk.last().time(0) >= wholeFrom)
                .toList();
    }

    /** What a hold has kept from before this time is of tracks that have ended, unless they have an update in the whole hours since. */
    private static long endedBefore(Gaps holes, long now) {
        if (holes.trails().isEmpty() || holes.trails().getFirst().from() > 0) {
            return 0;
        }
        List<Period> stopped =
                Stream.concat(holes.stalls().stream(), holes.outages().stream()).toList();
        boolean isLongPast = new Period(0, now)
                .without(holes.trails()).stream()
                        .anyMatch(whole -> whole.without(stopped).stream()
                                        .mapToLong(run -> run.to() - run.from())
                                        .sum()
                                >= SURELY_ENDED_MS);
        return isLongPast ? holes.trails().getFirst().to() + 1 : 0;
    }

    private static boolean isFinal(Chunk chunk) {
        return chunk.last().status(0).isFinal();
    }
}
