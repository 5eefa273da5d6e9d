package harborwatch.history;

import com.google.common.primitives.Longs;
import harborwatch.history.archive.Archive;
import harborwatch.history.archive.Catalog;
import harborwatch.history.archive.Extent;
import harborwatch.history.archive.Manifest;
import harborwatch.history.archive.Series;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.history.observations.ArchivedObservations;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Adds to the replicas' answers what they have dropped and the archive has. To a search, that is one more shard from which
 * tracks were handed over. The store is asked only if a question reaches back so far, and only after the replicas, so
 * whatever they had dropped is in the manifests.
 */
final class ArchivedPast implements Past {
    /** Each takes a core, and up to a hundred megabytes. */
    private static final Semaphore SCANS =
            new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 2), true);

    private final Past replicas;
    private final Archive archive;
    private final String cluster;
    private List<Manifest> manifests;

    /** {@code lastSeen} may be old or empty. It only tells how far back the archive reaches. */
    ArchivedPast(Past replicas, Archive archive, String cluster, List<Manifest> lastSeen) {
        this.replicas = replicas;
        this.archive = archive;
        this.cluster = cluster;
        manifests = lastSeen;
    }

    @Override
    public int count() {
        return replicas.count();
    }

    @Override
    public Past renewed() {
        return new ArchivedPast(replicas.renewed(), archive, cluster, manifests);
    }

    @Override
    public List<ObservationPage> ask(ObservationQuery query) {
        List<ObservationPage> own = replicas.ask(query);
        long[] before = IntStream.range(0, count())
                .mapToLong(shard -> Math.max(
                        endOfAhead(
                                shard,
                                Series.OBSERVATIONS,
                                new Period(query.after().time(), query.through().time())),
                        lacksBefore(
                                shard,
                                Series.OBSERVATIONS,
                                own.get(shard).completeFrom(),
                                own.get(shard).earliest(),
                                Gaps.LATEST_MS)))
                .toArray();
        var pages = new ArrayList<>(fromArchive(
                shard -> query.after().time() < before[shard],
                !query.isIndexed(),
                manifest -> ArchivedObservations.answer(
                        archive, manifest.of(Series.OBSERVATIONS), query, before[manifest.shard()])));
        for (int shard = 0; shard < count(); shard++) {
            pages.add(catalog(shard, Series.OBSERVATIONS)
                    .map(own.get(shard)::beside)
                    .orElse(own.get(shard)));
        }
        return pages;
    }

    @Override
    public List<Answer> ask(Question asked) {
        List<Answer> own = replicas.ask(asked);
        long[] before = IntStream.range(0, count())
                .mapToLong(shard -> Math.max(
                        endOfAhead(shard, Series.TRAILS, soughtAhead(asked, own)),
                        lacksBefore(
                                shard,
                                Series.TRAILS,
                                own.get(shard).droppedBefore(),
                                own.get(shard).oldest(),
                                0)))
                .toArray();
        Function<Manifest, ArchivedTrails> trails =
                manifest -> new ArchivedTrails(archive, manifest, before[manifest.shard()]);
        var answers = new ArrayList<>(
                switch (asked) {
                    case Question.Tracks all -> {
                        Question.Tracks left = unanswered(all, own, Longs.max(before));
                        yield fromArchive(
                                shard -> left.ids().length > 0
                                        && Math.max(0, left.from() - TrailSearch.LEAD_MS) < before[shard],
                                false,
                                trails.andThen(archived -> archived.tracks(left)));
                    }
                    case Question.Area area ->
                        fromArchive(
                                shard -> Math.max(0, AreaScan.earliestFor(area.from())) < before[shard],
                                area.identities().isEmpty(),

                                // With a leg more, to see when a track left the box on its way to the replica's
                                // first point.
                                manifest -> new ArchivedTrails(
                                                archive,
                                                manifest,
                                                before[manifest.shard()] + Minute.LENGTH_MS + Crossing.LONGEST_MS)
                                        .area(area));
                    case Question.Identified identified ->
                        fromArchive(
                                shard -> before[shard] > 0,
                                false,
                                trails.andThen(archived -> archived.identified(identified)));
                    default -> List.<Answer>of();
                });
        for (int shard = 0; shard < count(); shard++) {
            Answer answer = own.get(shard);
            long lacked = before[shard];
            answers.add(catalog(shard, Series.TRAILS)
                    .map(catalog -> beside(catalog, asked, answer, lacked))
                    .orElse(answer));
        }
        return answers;
    }

    private Optional<Catalog> catalog(int shard, Series series) {
        return shard < manifests.size() ? Optional.of(manifests.get(shard).of(series)) : Optional.empty();
    }

    /** Once time has stepped back, a replica does not say what it has dropped of the time ahead. 0 if the archive has none of a span. */
    private long endOfAhead(int shard, Series series, Period span) {
        return catalog(shard, series)
                .filter(catalog -> catalog.hasAhead(manifests.get(shard).clock().logTime(), span))
                .map(catalog -> catalog.latest() + 1)
                .orElse(0L);
    }

    /** A track that the replicas know is not sought there, since its reports would count twice. */
    private static Period soughtAhead(Question question, List<Answer> own) {
        return switch (question) {
            case Question.Area area -> new Period(area.from(), area.to());
            case Question.Tracks tracks
            when own.stream().allMatch(answer -> answer.chunks().isEmpty()) -> new Period(tracks.from(), tracks.to());
            case Question.Identified _ -> Extent.ALL.period();
            default -> Period.before(0);
        };
    }

    /** A shard that has dropped nothing can still lack what the archive has, if all its copies were wiped. */
    private long lacksBefore(int shard, Series series, long droppedBefore, long earliest, long overlapMs) {
        boolean wasWiped = droppedBefore == 0
                && catalog(shard, series)
                        .filter(catalog -> catalog.earliest() < earliest)
                        .isPresent();
        return wasWiped ? earliest + overlapMs : droppedBefore;
    }

    /** Without the tracks whose newest update is sought, and was found after all that has been dropped. */
    private static Question.Tracks unanswered(Question.Tracks question, List<Answer> answers, long droppedBefore) {
        var ids = new LongOpenHashSet(question.ids());
        if (question.chunksEach() < Question.Tracks.ALL_OWN) {
            NewestUpdates.join(answers).stream()
                    .filter(chunk -> chunk.last().time(0) >= droppedBefore)
                    .forEach(chunk -> ids.remove(chunk.id()));
        }
        return new Question.Tracks(ids.toLongArray(), question.from(), question.to(), question.chunksEach());
    }

    /** A replica's answer, with what it lacks now that the archive adds to it. */
    private static Answer beside(Catalog catalog, Question question, Answer answer, long lacksBefore) {
        List<Period> missing = catalog.missingBeside(answer.droppedBefore());
        return new Answer(
                Math.min(answer.oldest(), catalog.earliest()),
                // A read gives what there is, with its gaps.
                0,
                answer.holes().and(new Gaps(List.of(), missing)),
                answer.logTime(),
                question instanceof Question.Departed ? Math.max(answer.coveredTo(), lacksBefore) : answer.coveredTo(),
                answer.chunks(),
                answer.merged(),
                answer.presences(),
                answer.newestRestored());
    }

    private <T> List<T> fromArchive(IntPredicate isNeeded, boolean isScan, Function<Manifest, T> read) {
        List<Integer> shards =
                IntStream.range(0, count()).filter(isNeeded).boxed().toList();
        return shards.isEmpty()
                ? List.of()
                : archive.read(cluster, count(), now -> {
                    manifests = now;
                    return Archive.each(
                                    shards.stream().map(now::get),
                                    manifest -> isScan ? inTurn(read, manifest) : read.apply(manifest))
                            .toList();
                });
    }

    private static <T> T inTurn(Function<Manifest, T> scan, Manifest manifest) {
        SCANS.acquireUninterruptibly();
        try {
            return scan.apply(manifest);
        } finally {
            SCANS.release();
        }
    }
}
