package harborwatch.history;

import harborwatch.history.archive.AlertLayout;
import harborwatch.history.archive.Archive;
import harborwatch.history.archive.ArchiveException;
import harborwatch.history.archive.Kept;
import harborwatch.history.archive.Manifest;
import harborwatch.history.archive.ObjectStore;
import harborwatch.history.archive.Series;
import harborwatch.history.gaps.Period;
import harborwatch.history.observations.CopiedObservations;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Bbox;
import harborwatch.model.TrackedObservations;
import harborwatch.model.alert.Alert;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Reads an archive with no cluster. Thread-safe. Its methods block, and throw {@link ArchiveException}. */
public final class ArchiveReader {
    /** After any observation. */
    public static final long END_OF_TIME = Long.MAX_VALUE / 4;

    private final Archive archive;
    private final List<Manifest> manifests;
    private final String cluster;

    public ArchiveReader(ObjectStore store) {
        archive = new Archive(store);
        manifests = archive.read(0, now -> now);
        if (manifests.isEmpty()) {
            throw ArchiveException.unusable("no cluster has archived anything there");
        }
        manifests.forEach(archive::checkThatItIsNewIfEmpty);
        cluster = manifests.stream()
                .filter(manifest -> manifest.version() > 0)
                .findFirst()
                .orElseThrow()
                .cluster();
    }

    /** From this time on, the cluster may have had more than it had archived. */
    public long through(Series series) {
        return Kept.of(series, manifests).through();
    }

    public ObservationPage observations(ObservationQuery query) {
        return ObservationSearch.find(query, past(), CopiedObservations.NONE);
    }

    public Playback playback(Bbox box, List<String> identities, long from, long to, long stepMs) {
        return PlaybackSearch.find(box, identities, new Period(from, to), stepMs, past());
    }

    public List<Alert> closedAlerts(Period span, Predicate<Alert> isWanted, int limit) {
        return AlertLayout.find(archive, cluster, span, isWanted, limit);
    }

    private Past past() {
        return new ArchivedPast(new NoReplicas(), archive, cluster, manifests);
    }

    /** Shards that hold nothing. */
    private final class NoReplicas implements Past {
        @Override
        public int count() {
            return manifests.size();
        }

        @Override
        public List<Answer> ask(Question question) {
            long to = question instanceof Question.Area area ? area.to() : Long.MAX_VALUE;
            return manifests.stream()
                    .map(shard -> new Answer(
                            END_OF_TIME,
                            0,
                            shard.origin().gaps(),
                            shard.clock().logTime(),
                            to,
                            List.of(),
                            LongList.of(),
                            Map.of(),
                            0))
                    .toList();
        }

        @Override
        public List<ObservationPage> ask(ObservationQuery query) {
            return manifests.stream()
                    .map(shard -> new ObservationPage(
                            new TrackedObservations(),
                            query.through(),
                            0,
                            shard.origin().gaps(),
                            END_OF_TIME))
                    .toList();
        }

        @Override
        public Past renewed() {
            return this;
        }
    }
}
