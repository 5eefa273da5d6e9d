package harborwatch.history;

import harborwatch.model.SearchText;
import harborwatch.model.SearchText.Match;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Finds tracks' newest updates. Any shard that a track has been on may have an older one, so all are compared. */
final class NewestUpdates {
    /** Two minutes are open at a time, so a track's newest update on a shard is in one of its last two chunks. */
    private static final int CHUNKS_FOR_NEWEST = 2;
    /** An update is filed under a minute that is open when it is committed, so never this long before an earlier one. */
    private static final long OPEN_SPAN_MS = Minute.LENGTH_MS;

    private final Shards shards;

    NewestUpdates(Shards shards) {
        this.shards = shards;
    }

    Optional<Chunk> of(long id) {
        long[] ids = {id};
        // Most tracks that are asked for are in an open minute, which spares a search of every era.
        List<Chunk> recent = join(ask(ids, Long.MAX_VALUE));
        return (recent.isEmpty() ? ifKept(ask(ids, 0)) : following(recent))
                .stream().filter(chunk -> !mayHaveUnstoredUpdates(chunk)).findFirst();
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
        List<Chunk> found = join(shards.ask(new Question.Identified(identities, limit))).stream()
                .sorted(latestFirst)
                .limit(limit)
                .toList();
        return following(found).stream().sorted(latestFirst).toList();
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
                following(found).stream().sorted(bestFirst).toList(),
                answers.stream().mapToLong(Answer::coveredTo).max().orElseThrow());
    }

    static List<Chunk> join(List<Answer> answers) {
        var paths = new Paths();
        answers.forEach(answer -> answer.chunks().forEach(paths::add));
        return paths.joined();
    }

    /** Given some update of each track. */
    private List<Chunk> following(List<Chunk> known) {
        var newest =
                new ArrayList<>(known.stream().filter(NewestUpdates::isFinal).toList());
        List<Chunk> open = known.stream().filter(chunk -> !isFinal(chunk)).toList();
        if (!open.isEmpty()) {
            long since =
                    open.stream().mapToLong(chunk -> chunk.last().time(0)).min().orElseThrow() - OPEN_SPAN_MS;
            newest.addAll(ifKept(ask(open.stream().mapToLong(Chunk::id).toArray(), since)));
        }
        return newest;
    }

    private List<Answer> ask(long[] ids, long archivedSince) {
        return shards.ask(new Question.Tracks(ids, archivedSince, Long.MAX_VALUE, CHUNKS_FOR_NEWEST));
    }

    /** Shards drop their past at different moments. What one still has may be older than what another has dropped. */
    private static List<Chunk> ifKept(List<Answer> answers) {
        long droppedBefore =
                answers.stream().mapToLong(Answer::droppedBefore).max().orElseThrow();
        return join(answers).stream()
                .filter(chunk -> isFinal(chunk) || chunk.last().time(0) >= droppedBefore)
                .toList();
    }

    private static boolean isFinal(Chunk chunk) {
        return chunk.last().status(0).isFinal();
    }
}
