package harborwatch.history;

import harborwatch.history.gaps.Period;
import harborwatch.history.observations.CopiedObservations;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Squares;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** Gathers a page of observations from all shards. It blocks, so use a virtual thread. */
final class ObservationSearch {
    private static final int MAX_TRACKS = 1_000;
    /** A box of no more lies on a shard or two, which must then fill the page. */
    private static final int SQUARES_OF_A_CELL = 36;

    private static final int LEAST_FROM_A_SHARD = 10_000;
    /** A forwarded observation takes up to two hops to its track, and each round lasts a commit of every shard. */
    private static final int ROUNDS_FOR_TRACKS = 5;

    private ObservationSearch() {}

    static ObservationPage find(ObservationQuery asked, Past shards, CopiedObservations kept) {
        boolean isSmall = Squares.of(asked.box())
                .filter(squares -> squares.size() <= SQUARES_OF_A_CELL)
                .isPresent();
        int share = isSmall ? asked.limit() : 2 * asked.limit() / shards.count();
        ObservationQuery query = asked.with(
                withMerged(shards, asked.tracks(), asked.after().time()),
                Math.min(asked.limit(), Math.max(LEAST_FROM_A_SHARD, share)));
        ObservationPage page = ObservationPage.join(shards.ask(query), asked.limit());
        for (int round = 0; round < ROUNDS_FOR_TRACKS && page.lacksTracks(); round++) {
            shards.renewed().ask(query).forEach(page::takeTracksFrom);
        }
        if (query.tracks().size() > MAX_TRACKS) {
            // Further tracks may have been merged into it. A gap that began at the oldest time would move that to its
            // end.
            page = page.lacking(new Period(
                    Math.max(page.oldest() + 1, asked.after().time()),
                    Math.min(page.through().time(), presentOf(shards) + Verdict.FUTURE_AFTER_MS)));
        }
        return kept.addTo(page, asked.with(query.tracks(), asked.limit()));
    }

    private static long presentOf(Past shards) {
        return shards.ask(new Question.Tracks(new long[0], 0, 0, 0)).stream()
                .mapToLong(Answer::logTime)
                .max()
                .orElseThrow();
    }

    private static LongSet withMerged(Past shards, LongSet survivors, long from) {
        var all = new LongOpenHashSet(survivors);
        // A merge is filed under its track's time, which can be before the track's last observation.
        long since = Math.max(0, from - Minute.LENGTH_MS);
        for (long[] ids = survivors.toLongArray(); ids.length > 0; ) {
            ids = shards.ask(new Question.Tracks(ids, since, since, Integer.MAX_VALUE)).stream()
                    .flatMapToLong(answer -> answer.merged().longStream())
                    .filter(id -> all.size() <= MAX_TRACKS && all.add(id))
                    .toArray();
        }
        return all;
    }
}
