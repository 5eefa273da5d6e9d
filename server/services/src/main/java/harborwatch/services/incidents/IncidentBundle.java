package harborwatch.services.incidents;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import com.google.common.io.Resources;
import harborwatch.history.Chunk;
import harborwatch.history.Playback;
import harborwatch.history.archive.Extent;
import harborwatch.history.gaps.Period;
import harborwatch.history.observations.Cursor;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Bbox;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Name;
import harborwatch.model.ObservationJson;
import harborwatch.model.TrackedObservations;
import harborwatch.model.UntrackedReport;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.PublishedAlert;
import harborwatch.services.ApiException;
import harborwatch.services.Json;
import harborwatch.services.audit.AuditEvent;
import harborwatch.services.holds.Holds;
import harborwatch.services.names.NameDirectory;
import harborwatch.services.notes.Note;
import harborwatch.services.zones.OrderListing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/** All that is known of an area and a period, as a zip file with checksums and a page that plays it. Its methods block. */
public final class IncidentBundle {
    public static final String CHECKSUMS = "SHA256SUMS";
    public static final String ZONES = "zones.geojson";
    public static final String ABOUT = "incident.json";

    private static final int MOST_ALERTS = 50_000;
    /** They are in memory here, and in the browser that plays them. */
    private static final int MOST_TRAIL_BYTES = 128 << 20;

    private static final Duration LONGEST = Duration.ofDays(7);
    private static final int STEP_MS = 1_000;

    /** A cluster or an archive. */
    public interface Source {
        ObservationPage observations(ObservationQuery query);

        Playback playback(Bbox box, long from, long to, long stepMs);

        /** The wanted ones of those that were open in it. */
        Alerts alerts(Period span, Predicate<Alert> isWanted, int limit);

        /** Whether a track's last identity is one of some. */
        default boolean mayHaveBorne(long track, Set<String> identities) {
            return false;
        }

        /** The parts of a FeatureCollection of those that may touch a box, as they are now. Only a cluster has any. */
        default Iterator<byte[]> zones(Bbox box) {
            return new OrderListing(OrderListing.OF_ZONES, List.of(), 0);
        }

        /** Only a cluster knows. */
        default boolean isExercise() {
            return false;
        }

        /** Only a cluster has any. */
        default Entered entered(Period span, Predicate<AuditEvent> isWanted) {
            return new Entered(List.of(), List.of(span), List.of(), _ -> Optional.empty());
        }
    }

    /** What people have entered: the wanted audit events of a span, its parts that may lack some, all notes on tracks, and zones' names by id. */
    public record Entered(
            List<AuditEvent> auditEvents,
            List<Period> gaps,
            List<Note> notes,
            Function<String, Optional<String>> zoneNames) {}

    public record Alerts(List<Alert> found, List<Period> gaps) {}

    /**
     * What a bundle says of itself.
     *
     * @param to earlier than was asked if that was in the future
     * @param holds they have kept what a gap at the start would else mean to have expired
     */
    public record About(
            @Nullable Boolean exercise,
            List<Double> bbox,
            long from,
            long to,
            String exportedBy,
            long exported,
            long observations,
            int tracks,
            int alerts,
            List<Period> observationGaps,
            List<Period> trailGaps,
            List<Period> alertGaps,
            List<Period> actionGaps,
            Map<String, String> zoneNames,
            List<Holds.Hold> holds) {
        public About {
            // A node of 0.12.0 states none.
            alertGaps = Objects.requireNonNullElse(alertGaps, List.of());
            actionGaps = Objects.requireNonNullElse(actionGaps, List.of());
            zoneNames = Objects.requireNonNullElse(zoneNames, Map.of());
        }
    }

    private record Named(
            String identity,
            @Nullable String name,
            @Nullable String callsign,
            long from) {}

    private final Source source;
    private final Extent extent;
    private final Optional<NameDirectory> names;
    private final List<byte[]> trails = new ArrayList<>();
    private final List<Period> trailGaps = new ArrayList<>();
    private final LongSet tracks = new LongOpenHashSet();
    private final Set<String> identities = new TreeSet<>();
    private final Set<Emergency> namelessEmergencies = EnumSet.noneOf(Emergency.class);
    private final List<PublishedAlert> alerts;
    private final List<Period> alertGaps;
    private final List<Actions.Action> actions;
    private final List<Period> actionGaps;
    private final Map<String, String> zoneNames = new TreeMap<>();
    private final StringBuilder checksums = new StringBuilder();

    /** Reads all but the observations, so that most failures come before anything is written. */
    public IncidentBundle(Source source, Extent asked, Optional<NameDirectory> names, long nowMs) {
        var span = new Period(asked.period().from(), Math.min(asked.period().to(), nowMs));
        if (span.from() > span.to() || span.to() - span.from() > LONGEST.toMillis()) {
            throw new ApiException(
                    400, "from must be in the past, and at most " + LONGEST.toDays() + " days before to");
        }
        this.source = source;
        this.names = names;
        extent = new Extent(asked.box(), span);
        for (long from = span.from(); from <= span.to(); ) {
            from = readTrailsFrom(from) + 1;
        }
        Alerts open = source.alerts(
                span, alert -> alert.wasOpenIn(span.from(), span.to()) && concerns(alert), MOST_ALERTS + 1);
        if (open.found.size() > MOST_ALERTS) {
            throw new ApiException(
                    400, "over " + MOST_ALERTS + " alerts were open there; choose a smaller area or a shorter period");
        }
        alertGaps = open.gaps;
        alerts = open.found.stream()
                .sorted(Comparator.comparingLong(Alert::raisedMs))
                .map(alert -> PublishedAlert.of(
                        alert,
                        nameAt(alert.identity(), alert.raisedMs())
                                .map(Name::name)
                                .orElse(null),
                        nameAt(alert.otherIdentity(), alert.raisedMs())
                                .map(Name::name)
                                .orElse(null)))
                .toList();
        var wanted = new Actions(alerts, tracks, identities);
        // A shelving or a note from before the period can last into it.
        long shelvedFrom = span.from() - 1_000L * AlertCommand.LONGEST_SHELVING_S;
        Entered entered = source.entered(
                new Period(Math.max(0, span.from() - 1_000L * Note.USUAL_S), span.to()),
                auditEvent -> Actions.notedTrack(auditEvent).isPresent()
                        ? Actions.noteLasts(auditEvent, span.from())
                        : auditEvent.time() >= shelvedFrom && wanted.concerns(auditEvent));
        LongSet noted = new LongOpenHashSet(tracks);
        entered.auditEvents.stream()
                .flatMapToLong(auditEvent -> Actions.notedTrack(auditEvent).stream())
                .distinct()
                .filter(track -> !tracks.contains(track) && source.mayHaveBorne(track, identities))
                .forEach(noted::add);
        var all = new Actions(alerts, noted, identities);
        actions = all.among(
                entered.auditEvents,
                entered.notes.stream()
                        .filter(note -> span.overlaps(new Period(note.time(), note.until())))
                        .toList());
        actionGaps = within(Stream.concat(
                        entered.gaps.stream(),
                        entered.auditEvents.stream()
                                .filter(auditEvent -> Actions.isInDoubt(auditEvent) && all.concerns(auditEvent))
                                .map(auditEvent ->
                                        new Period(auditEvent.time(), Math.max(auditEvent.time(), span.from()))))
                .toList());
        alerts.stream()
                .flatMap(alert -> Stream.ofNullable(alert.zone()))
                .distinct()
                .forEach(zone -> entered.zoneNames.apply(zone).ifPresent(name -> zoneNames.put(zone, name)));
    }

    /** It does not close the stream. After a failure, what was written is no zip file. */
    public void write(OutputStream stream, String by, long nowMs, List<Holds.Hold> holds) throws IOException {
        var zip = new ZipOutputStream(stream);
        zip.setLevel(Deflater.BEST_SPEED);
        var count = new AtomicLong();
        var gaps = new ArrayList<Period>();
        add(zip, "observations.jsonl", out -> {
            Consumer<TrackedObservations> write = found -> {
                count.addAndGet(found.size());
                ObservationJson.write(found, out);
            };
            gaps.addAll(ObservationPage.forEach(query(), source::observations, write));
            ObservationPage.forEach(
                    query().latecomersUntil(nowMs), source::observations, found -> write.accept(measuredInTime(found)));
        });
        add(zip, "trails.jsonl", out -> writeLines(out, trails));
        add(zip, "alerts.jsonl", out -> writeJsonLines(out, alerts.stream()));
        add(zip, "actions.jsonl", out -> writeJsonLines(out, actions.stream()));
        add(zip, "names.jsonl", out -> writeJsonLines(out, identities.stream().flatMap(this::namesOf)));
        add(zip, ZONES, out -> {
            for (Iterator<byte[]> parts = source.zones(extent.box()); parts.hasNext(); ) {
                out.write(parts.next());
            }
        });
        var about = new About(
                source.isExercise() ? true : null,
                Holds.edgesOf(extent.box()),
                extent.period().from(),
                extent.period().to(),
                by,
                nowMs,
                count.get(),
                tracks.size(),
                alerts.size(),
                within(gaps),
                within(trailGaps),
                alertGaps,
                actionGaps,
                zoneNames,
                holds.stream().filter(hold -> hold.extent().overlaps(extent)).toList());
        add(
                zip,
                ABOUT,
                out -> out.write(Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(about)));
        add(zip, "play.html", out -> writePlayer(out, about));
        zip.putNextEntry(new ZipEntry(CHECKSUMS));
        zip.write(checksums.toString().getBytes(UTF_8));
        zip.finish();
    }

    /** Returns how far it got. */
    private long readTrailsFrom(long from) {
        Playback page = source.playback(extent.box(), from, extent.period().to(), STEP_MS);
        trails.add(new HistoryJson(names).playback(page, from, extent.period().to(), STEP_MS));
        if (trails.stream().mapToLong(json -> json.length).sum() > MOST_TRAIL_BYTES) {
            throw new ApiException(400, "that has over 128 MB of trails; choose a smaller area or a shorter period");
        }
        trailGaps.addAll(page.gaps());
        for (Chunk track : page.tracks()) {
            tracks.add(track.id());
            if (track.identity() == null) {
                page.distress()
                        .getOrDefault(track.id(), List.of())
                        .forEach(spell -> namelessEmergencies.add(spell.emergency()));
            }
            // One that only passed through has no point.
            Stream.ofNullable(track.identity()).forEach(identities::add);
            track.points().stream()
                    .flatMap(point -> Stream.ofNullable(point.identity()))
                    .forEach(identities::add);
        }
        return page.coveredTo();
    }

    /** One with no place, such as a dead sensor's, may bear on any area. */
    private boolean concerns(Alert alert) {
        Place place = alert.place();
        return place == null
                || extent.box().contains(place.latE7(), place.lonE7())
                || alert.otherPlaces().stream().anyMatch(extent.box()::intersects)
                || tracks.contains(alert.track())
                || isOfACasualtyHere(alert)
                || tracks.contains(alert.otherTrack());
    }

    /** An alert names only its craft's newest track, and none after a restore. A namesake's too many is better than hers too few. */
    private boolean isOfACasualtyHere(Alert alert) {
        return alert.on() == Cause.DISTRESS
                && (alert.identity() == null
                        ? namelessEmergencies.contains(alert.emergency())
                        : identities.contains(alert.identity()));
    }

    private TrackedObservations measuredInTime(TrackedObservations later) {
        return later.pick(IntStream.range(0, later.size())
                .filter(row -> extent.period().contains(UntrackedReport.measuredMs(later.rows(), row)))
                .toArray());
    }

    private ObservationQuery query() {
        return new ObservationQuery(
                Cursor.before(extent.period().from()),
                Cursor.before(extent.period().to() + 1),
                LongSet.of(),
                Identity.NONE,
                "",
                extent.box(),
                ObservationQuery.MAX_LINES);
    }

    private List<Period> within(List<Period> gaps) {
        return Period.union(gaps.stream().map(extent.period()::intersection));
    }

    private Optional<Name> nameAt(@Nullable String identity, long time) {
        return identity == null ? Optional.empty() : names.map(all -> all.findAt(Identity.keyOf(identity), time));
    }

    /** As the period began, and after each change in it. */
    private Stream<Named> namesOf(String identity) {
        return Stream.concat(
                        Stream.of(extent.period().from()),
                        names.stream()
                                .flatMap(all ->
                                        all.renamings(Identity.keyOf(identity)).boxed()))
                .filter(extent.period()::contains)
                .flatMap(time ->
                        nameAt(identity, time)
                                .map(name -> new Named(identity, name.name(), name.callsign(), time))
                                .stream());
    }

    /** One file that needs no network. Its data is in Base 64, so that no name can end the element. */
    private void writePlayer(OutputStream out, About about) throws IOException {
        out.write("<!doctype html><html lang=en><meta charset=utf-8><title>Harbor Watch incident</title><body>"
                .getBytes(UTF_8));
        for (byte[] json : Iterables.concat(
                List.of(
                        Json.MAPPER.writeValueAsBytes(about),
                        Json.MAPPER.writeValueAsBytes(alerts),
                        Json.MAPPER.writeValueAsBytes(actions)),
                trails)) {
            out.write("<script type=text/plain>".getBytes(UTF_8));
            out.write(Base64.getEncoder().encode(json));
            out.write("</script>\n".getBytes(UTF_8));
        }
        out.write("<script>".getBytes(UTF_8));
        Resources.copy(Resources.getResource(IncidentBundle.class, "/harborwatch/player/player.js"), out);
        out.write("</script>\n".getBytes(UTF_8));
    }

    private interface Content {
        void writeTo(OutputStream out) throws IOException;
    }

    private void add(ZipOutputStream zip, String name, Content content) throws IOException {
        zip.putNextEntry(new ZipEntry(name));
        var hashed = new HashingOutputStream(Hashing.sha256(), zip);
        content.writeTo(hashed);
        checksums.append(hashed.hash()).append("  ").append(name).append('\n');
    }

    private static void writeJsonLines(OutputStream out, Stream<?> values) throws IOException {
        writeLines(out, values.map(Json.MAPPER::writeValueAsBytes).toList());
    }

    private static void writeLines(OutputStream out, List<byte[]> lines) throws IOException {
        for (byte[] line : lines) {
            out.write(line);
            out.write('\n');
        }
    }
}
