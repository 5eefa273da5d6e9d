package harborwatch.services.holds;

import com.google.common.base.Strings;
import com.google.common.collect.Sets;
import harborwatch.control.registry.Registry;
import harborwatch.history.Chunk;
import harborwatch.history.History;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.history.observations.CopiedObservations;
import harborwatch.history.observations.Cursor;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Bbox;
import harborwatch.model.Identity;
import harborwatch.model.TrackedObservations;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.Signal;
import harborwatch.services.Json;
import harborwatch.services.overflow.Bundle;
import harborwatch.services.overflow.Overflow;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * With no archive, copies each casualty's own observations to the {@link Overflow} before they expire, from an hour before its call
 * until an hour after its distress is over. So it does those of the {@link ShipsNear} it. All its surroundings would not fit: at full load they take gigabytes for one call.
 */
public final class CasualtyRecords implements CopiedObservations {
    private static final String TABLE = "casualties";
    private static final long HOUR_MS = 3_600_000;
    /** Each copying makes a file on every node, and a row in the registry. */
    private static final long LONGEST_WAIT_MS = 600_000;

    private static final int MOST_BUNDLES = 10_000;
    private static final int ALERTS_AT_ONCE = 100;
    private static final int ROWS_OF_A_BLOCK = 5_000;

    /** Sensors with more casualties than are copied at once have a queue and room apart, so that a broken one costs no other's. */
    private static final String FLOODS = "floods";

    /** So have the casualties that an officer has acknowledged, so that calls which nobody vouches for cost them nothing. */
    private static final String ACKNOWLEDGED = "acknowledged";

    /** The room of the ships near casualties, and the end of the key of their progress. */
    private static final String NEAR = "near";

    /** To find those ships reads all of a shard's observations for some minutes. */
    private static final int SURROUNDINGS_AT_ONCE = 10;

    /** Reads of history. Both block. */
    record Source(
            Function<ObservationQuery, ObservationPage> observations, Function<History.Search, List<Chunk>> tracks) {}

    /** By alert, how far its observations have been copied, of which track, and whether it had been acknowledged or taken for part of a flood. */
    record Progress(
            long track,
            long until,
            @Nullable Boolean acknowledged,
            @Nullable Boolean flood) {}

    /** The same for the ships near it. */
    record NearProgress(List<Long> tracks, long until) {}

    private final Registry registry;
    private final Overflow overflow;

    /** The rows of progress that the registry has yet to take, as while the controller is down. */
    private final Map<String, String> unsaved = new HashMap<>();

    public CasualtyRecords(Registry registry, Overflow overflow) {
        this.registry = registry;
        this.overflow = overflow;
    }

    @Override
    public Stream<Copy> touching(Period span) {
        return overflow.copiesTouching(Bundle.Kind.CASUALTIES, span).stream()
                .map(bundle -> new Copy(bundle.span(), () -> {
                    var blocks = new ArrayList<ByteBuffer>();
                    // The read names this time as a gap in any case.
                    var _ = overflow.read(bundle, block -> blocks.add(ByteBuffer.wrap(block)));
                    return blocks;
                }));
    }

    /**
     * Blocks, and is for one thread at a time. What fails is made up for by the next call.
     *
     * @param areAll unless a shard's alerts are missing
     * @param reachMs for how long the replicas keep observations
     */
    void copy(List<Alert> distress, boolean areAll, Source source, long nowMs, long reachMs) {
        List<Alert> behind = distress.stream()
                .filter(alert -> (alert.track() != 0 || alert.identity() != null)
                        && copiedUntil(alert) < Math.min(nowMs - Gaps.LATEST_MS, endOf(alert)))
                .toList();
        var byPayer = new TreeMap<String, List<Alert>>();
        behind.stream()
                .collect(Collectors.groupingBy(alert -> Map.entry(sensorOf(alert), alert.acknowledged() != null)))
                .forEach((group, some) -> {
                    String payer = some.size() > ALERTS_AT_ONCE ? FLOODS : group.getValue() ? ACKNOWLEDGED : Bundle.ALL;
                    byPayer.computeIfAbsent(payer, _ -> new ArrayList<>()).addAll(some);
                });
        setNewcomersApart(byPayer);
        var payers = new ArrayList<String>();
        byPayer.forEach((payer, some) -> {
            if (copyIfDue(some, payer, source, nowMs, reachMs)) {
                payers.add(payer);
            }
        });
        Set<Alert> flood = Set.copyOf(byPayer.getOrDefault(FLOODS, List.of()));
        try {
            copyShipsNear(distress.stream().filter(alert -> !flood.contains(alert)), source, nowMs, reachMs);
        } finally {
            // Only the rest needs the controller.
            payers.forEach(this::makeRoom);
            makeRoom(NEAR);
            saveProgress(distress, areAll);
        }
    }

    /** A flood may be spread over many sensors' names. The casualties from before it keep their room, and so do officers'. */
    private void setNewcomersApart(Map<String, List<Alert>> byPayer) {
        List<Alert> ordinary = byPayer.getOrDefault(Bundle.ALL, List.of());
        if (ordinary.size() > ALERTS_AT_ONCE) {
            Map<Boolean, List<Alert>> stay = ordinary.stream()
                    .collect(Collectors.partitioningBy(alert -> Signal.isOfficer(alert.sensor())
                            || progressOf(alert).anyMatch(before -> before.flood == null)));
            byPayer.putAll(Map.of(Bundle.ALL, stay.getOrDefault(true, List.of())));
            byPayer.computeIfAbsent(FLOODS, _ -> new ArrayList<>()).addAll(stay.getOrDefault(false, List.of()));
        }
    }

    private void saveProgress(List<Alert> distress, boolean areAll) {
        Set<String> gone = areAll
                ? Sets.difference(
                                Sets.union(registry.table(TABLE).keySet(), unsaved.keySet()),
                                distress.stream()
                                        .flatMap(alert -> Stream.of(keyOf(alert), keyOf(alert) + NEAR))
                                        .collect(Collectors.toSet()))
                        .immutableCopy()
                : Set.of();
        unsaved.keySet().removeAll(gone);
        if (!unsaved.isEmpty() || !gone.isEmpty()) {
            registry.update(TABLE, Map.copyOf(unsaved), gone).join();
            unsaved.clear();
        }
    }

    private boolean copyIfDue(List<Alert> behind, String payer, Source source, long nowMs, long reachMs) {
        // A later report may yet arrive, so what follows this is copied again next time.
        long finalMs = nowMs - Gaps.LATEST_MS;
        List<Alert> next = behind.stream()
                .sorted(Comparator.comparingLong(this::copiedUntil))
                .limit(ALERTS_AT_ONCE)
                .toList();
        // All go along with one that is due, so that they share its file.
        if (next.isEmpty() || !isDue(copiedUntil(next.getFirst()), finalMs, reachMs)) {
            return false;
        }
        var found = new TrackedObservations();
        var progress = new HashMap<String, String>();
        for (Alert alert : next) {
            var span = new Period(copiedUntil(alert) + 1, Math.min(nowMs, endOf(alert)));
            queriesFor(alert, span, source)
                    .forEach(query -> ObservationPage.forEach(
                            query, source.observations, page -> found.addAll(page, 0, page.size())));
            progress.put(
                    keyOf(alert),
                    Json.MAPPER.writeValueAsString(new Progress(
                            alert.track(),
                            Math.min(finalMs, span.to()),
                            alert.acknowledged() == null ? null : true,
                            payer.equals(FLOODS) ? true : null)));
        }
        save(found, payer);
        unsaved.putAll(progress);
        return true;
    }

    private static boolean isDue(long copiedUntil, long finalMs, long reachMs) {
        return copiedUntil <= finalMs - Math.min(LONGEST_WAIT_MS, reachMs / 4);
    }

    private void copyShipsNear(Stream<Alert> distress, Source source, long nowMs, long reachMs) {
        long finalMs = nowMs - Gaps.LATEST_MS;
        List<Alert> next = distress.filter(alert -> alert.place() != null
                        && alert.raisedMs() <= finalMs
                        && nearCopiedUntil(alert) < Math.min(finalMs, endOf(alert)))
                .sorted(Comparator.comparingLong(this::nearCopiedUntil))
                .limit(SURROUNDINGS_AT_ONCE)
                .toList();
        if (next.isEmpty() || !isDue(nearCopiedUntil(next.getFirst()), finalMs, reachMs)) {
            return;
        }
        var found = new TrackedObservations();
        var progress = new HashMap<String, String>();
        for (Alert alert : next) {
            var span = new Period(nearCopiedUntil(alert) + 1, Math.min(nowMs, endOf(alert)));
            List<Long> tracks = nearProgressOf(alert)
                    .map(NearProgress::tracks)
                    .orElseGet(() -> ShipsNear.of(
                            Objects.requireNonNull(alert.place()),
                            DistressHolds.startOf(alert) + HOUR_MS,
                            Casualties.tracksOf(alert, span, source.tracks),
                            source.observations));
            if (!tracks.isEmpty()) {
                ObservationPage.forEach(
                        query(span, new LongOpenHashSet(tracks), Identity.NONE),
                        source.observations,
                        page -> found.addAll(page, 0, page.size()));
            }
            progress.put(
                    keyOf(alert) + NEAR,
                    Json.MAPPER.writeValueAsString(new NearProgress(tracks, Math.min(finalMs, span.to()))));
        }
        save(found, NEAR);
        unsaved.putAll(progress);
    }

    private long nearCopiedUntil(Alert alert) {
        return nearProgressOf(alert).map(NearProgress::until).orElse(DistressHolds.startOf(alert) - 1);
    }

    private Optional<NearProgress> nearProgressOf(Alert alert) {
        return rowOf(keyOf(alert) + NEAR).map(row -> Json.MAPPER.readValue(row, NearProgress.class));
    }

    private Optional<String> rowOf(String key) {
        return Optional.ofNullable(
                unsaved.getOrDefault(key, registry.table(TABLE).get(key)));
    }

    /** A track has the radar's plots too, and an identity the late positions and the calls, which are on no track. */
    private Stream<ObservationQuery> queriesFor(Alert alert, Period span, Source source) {
        var tracks = new LongOpenHashSet(Casualties.tracksOf(alert, span, source.tracks));
        progressOf(alert).forEach(before -> tracks.add(before.track));
        tracks.remove(0);
        String identity = alert.identity();
        return Stream.concat(
                tracks.isEmpty() ? Stream.empty() : Stream.of(query(span, tracks, Identity.NONE)),
                Stream.ofNullable(identity).map(named -> query(span, LongSet.of(), Identity.keyOf(named))));
    }

    private static ObservationQuery query(Period span, LongSet tracks, long identity) {
        return new ObservationQuery(
                Cursor.before(span.from()),
                Cursor.before(span.to() + 1),
                tracks,
                identity,
                "",
                Bbox.WORLD,
                ObservationQuery.MAX_LINES);
    }

    private void save(TrackedObservations found, String payer) {
        TrackedObservations all = ObservationPage.inOrder(found);
        List<TrackedObservations> blocks = IntStream.iterate(
                        0, from -> from < all.size(), from -> from + ROWS_OF_A_BLOCK)
                .mapToObj(from -> all.pick(IntStream.range(from, Math.min(all.size(), from + ROWS_OF_A_BLOCK))
                        .toArray()))
                .toList();
        overflow.addCopies(
                Bundle.Kind.CASUALTIES,
                payer,
                blocks,
                block -> new Period(block.rows().time[0], block.rows().time[block.size() - 1]),
                CopiedObservations::encode);
    }

    private void makeRoom(String payer) {
        List<Bundle> kept = overflow.touching(Bundle.Kind.CASUALTIES, new Period(0, Long.MAX_VALUE)).stream()
                .filter(bundle -> bundle.payer().equals(payer))
                .toList();
        List<Bundle> surplus = Stream.concat(
                        kept.stream().limit(Math.max(0, kept.size() - MOST_BUNDLES)),
                        overflow.surplus(Bundle.Kind.CASUALTIES, payer).stream())
                .distinct()
                .toList();
        if (!surplus.isEmpty()) {
            overflow.remove(surplus);
        }
    }

    /** A new track may bring a past of its own, so it is read from the start. So is one that has just been acknowledged, for its own room. */
    private long copiedUntil(Alert alert) {
        return progressOf(alert)
                .filter(progress -> progress.track == alert.track()
                        && (alert.acknowledged() == null || progress.acknowledged != null))
                .mapToLong(Progress::until)
                .findAny()
                .orElse(DistressHolds.startOf(alert) - 1);
    }

    private Stream<Progress> progressOf(Alert alert) {
        return rowOf(keyOf(alert)).stream().map(row -> Json.MAPPER.readValue(row, Progress.class));
    }

    private static long endOf(Alert alert) {
        return Math.min(DistressHolds.endOf(alert), Long.MAX_VALUE - HOUR_MS) + HOUR_MS;
    }

    private static String sensorOf(Alert alert) {
        return Strings.nullToEmpty(alert.sensor());
    }

    private static String keyOf(Alert alert) {
        return Long.toHexString(alert.id());
    }
}
