package harborwatch.api.alerts;

import com.google.common.collect.Lists;
import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.control.registry.Registry;
import harborwatch.control.registry.Registry.Expected;
import harborwatch.history.Point;
import harborwatch.history.Trail;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.services.ApiException;
import harborwatch.services.Json;
import harborwatch.services.notes.Note;
import harborwatch.services.notes.PastNotes;
import io.vertx.ext.web.RoutingContext;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Officers' notes on tracks. A note goes with its track through merges, and with its identity to later tracks. */
public record NoteEndpoints(
        Registry registry, LongFunction<CompletableFuture<Optional<Trail>>> trails, InstantSource clock)
        implements Endpoints {
    private static final int MOST = 500;
    private static final int MOST_MERGES = 10;
    private static final int LONGEST_S = 30 * Note.USUAL_S;

    @Override
    public void addTo(Routes routes) {
        routes.getRegistered("/v1/tracks/:id/notes", Access.READ, this::list);
        routes.post("/v1/tracks/:id/notes", Access.ACKNOWLEDGE, this::add);
        routes.delete(
                "/v1/notes/:id",
                Access.ACKNOWLEDGE,
                request -> Replies.when(
                        request,
                        change(request, Map.of(), Set.of(request.pathParam("id"))),
                        _ -> Replies.json(request, Map.of())));
    }

    private void list(RoutingContext request) {
        List<Note> current = current();
        Replies.when(
                request,
                current.isEmpty()
                        ? CompletableFuture.completedFuture(current)
                        : trailIn(request)
                                .thenCompose(trail -> notesOn(trail, current))
                                .thenApply(notes -> Lists.transform(notes, NoteEndpoints::shown)),
                notes -> Replies.json(request, Map.of("notes", notes)));
    }

    CompletableFuture<List<Note>> notesOn(Trail trail, List<Note> notes) {
        return settled(notes, note -> note.isOn(trail)).thenCompose(found -> {
            Map<String, CompletableFuture<Optional<Trail>>> others = found.stream()
                    .filter(note -> !note.isPartOf(trail))
                    .map(Note::track)
                    .distinct()
                    .collect(Collectors.toMap(id -> id, id -> survivorOf(TrackRows.parseId(id), MOST_MERGES)));
            return CompletableFuture.allOf(others.values().toArray(CompletableFuture<?>[]::new))
                    .thenApply(_ -> found.stream()
                            .filter(note -> !others.containsKey(note.track())
                                    || passesOn(note, others.get(note.track()).join(), trail))
                            .toList());
        });
    }

    /** The trail that a track goes on in. */
    private CompletableFuture<Optional<Trail>> survivorOf(long track, int merges) {
        return trails.apply(track)
                .thenCompose(trail -> trail.map(found -> found.track().last())
                        .filter(last -> last.status(0) == Status.MERGED && merges > 0)
                        .map(last -> survivorOf(last.mergedInto(0), merges - 1))
                        .orElseGet(() -> CompletableFuture.completedFuture(trail)));
    }

    private static Note shown(Note note) {
        return new Note(
                note.note(),
                note.track(),
                note.identity(),
                note.by(),
                note.time(),
                note.until(),
                note.text(),
                null,
                null);
    }

    /** Whether a note goes from its own track to another with its identity. It does not if a supervisor has taken that back. */
    private static boolean passesOn(Note note, Optional<Trail> own, Trail trail) {
        return own.filter(other -> isLiveNamesake(other, trail)).isEmpty()
                && own.filter(other -> isTakenBack(note, other)).isEmpty();
    }

    private static boolean isTakenBack(Note note, Trail own) {
        return note.identityCorrected() != null && !Objects.equals(note.identity(), Note.identityOf(own));
    }

    /** After a track's identity has been corrected. Its notes outlast its trail, which alone shows that. */
    public CompletableFuture<Void> dropFormerIdentity(long track) {
        List<Note> current = current();
        return current.stream().allMatch(note -> note.identityCorrected() == null)
                ? CompletableFuture.allOf()
                : trails.apply(track)
                        .thenCompose(trail -> rewrite(trail.stream()
                                .flatMap(own ->
                                        current.stream().filter(note -> note.isPartOf(own) && isTakenBack(note, own)))
                                .map(Note::withoutIdentity)));
    }

    /** Far shards do not flag namesakes. A restore leaves old trails live, but those end before the new ones begin. */
    private static boolean isLiveNamesake(Trail other, Trail trail) {
        TrackRows last = other.track().last();
        List<Point> points = trail.track().points();
        return last.status(0) == Status.LIVE
                && Objects.equals(Note.identityOf(other), Note.identityOf(trail))
                && !points.isEmpty()
                && last.time(0) > points.getFirst().time();
    }

    /** Has the notes of a track that was merged or ended go to its heir, if that is shown again. */
    public CompletableFuture<Void> bequeath(long removed, long heir) {
        List<Note> current = current();
        return current.isEmpty()
                ? CompletableFuture.allOf()
                : trails.apply(removed)
                        .thenCompose(trail -> settled(
                                current, note -> trail.filter(note::isPartOf).isPresent()))
                        .thenCompose(notes -> saveHeir(notes, TrackRows.idText(removed), TrackRows.idText(heir)));
    }

    private CompletableFuture<Void> saveHeir(List<Note> notes, String removed, String heir) {
        return rewrite(notes.stream()
                .filter(note -> note.heir() == null
                        || (note.track().equals(removed) && !note.heir().equals(heir)))
                .map(note -> note.on(removed, heir)));
    }

    private CompletableFuture<Void> rewrite(Stream<Note> notes) {
        Map<String, String> rows = notes.collect(Collectors.toMap(Note::note, Json.MAPPER::writeValueAsString));
        List<Expected> unchanged = rows.keySet().stream()
                .map(id ->
                        new Expected(Note.TABLE, id, registry.table(Note.TABLE).getOrDefault(id, "")))
                .toList();
        return rows.isEmpty() ? CompletableFuture.allOf() : registry.update(Note.TABLE, rows, Set.of(), unchanged);
    }

    /** Those that pass a test where they now belong. */
    private CompletableFuture<List<Note>> settled(List<Note> notes, Predicate<Note> isWanted) {
        List<CompletableFuture<Note>> found = notes.stream()
                .filter(note ->
                        isWanted.test(note) || (note.heir() != null && isWanted.test(note.on(note.heir(), null))))
                .map(this::settled)
                .toList();
        return CompletableFuture.allOf(found.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> found.stream()
                        .map(CompletableFuture::join)
                        .filter(isWanted)
                        .toList());
    }

    private CompletableFuture<Note> settled(Note note) {
        String heir = note.heir();
        return heir == null
                ? CompletableFuture.completedFuture(note)
                : trails.apply(TrackRows.parseId(heir))
                        .thenApply(trail ->
                                trail.filter(NoteEndpoints::isRestored).isPresent() ? note.on(heir, null) : note);
    }

    private static boolean isRestored(Trail trail) {
        return (trail.track().last().flags(0) & TrackRows.FLAG_SUPPRESSED) == 0;
    }

    private List<Note> current() {
        return all().filter(note -> note.until() > clock.millis())
                .sorted(Comparator.comparingLong(Note::time))
                .toList();
    }

    private void add(RoutingContext request) {
        JsonNode body = Params.order(request, "text", "for_s");
        String text = AlertEndpoints.freeText(body, "text");
        int forS = body.has("for_s") ? body.path("for_s").intValue(0) : Note.USUAL_S;
        if (text == null || forS < 1 || forS > LONGEST_S) {
            throw new ApiException(400, "a note needs some text, and may have for_s: seconds from 1 to " + LONGEST_S);
        }
        String by = Routes.caller(request).name();
        Replies.when(
                request,
                trailIn(request)
                        .thenCompose(trail -> registry.sync().thenCompose(_ -> save(request, trail, by, text, forS))),
                note -> Replies.json(request, shown(note)));
    }

    private CompletableFuture<Note> save(RoutingContext request, Trail trail, String by, String text, int forS) {
        long nowMs = clock.millis();
        String track = TrackRows.idText(trail.track().id());
        String first = Note.idOf(track, by, text);
        Map<String, Note> alike = all().filter(old -> old.wasWritten(track, by, text) && old.until() > nowMs)
                .collect(Collectors.toMap(Note::note, old -> old));
        Optional<Note> repeated = alike.values().stream()
                .filter(old -> Math.abs(nowMs - old.time()) < Note.REPEAT_MS)
                .findAny();
        String id = repeated.map(Note::note)
                .orElseGet(() -> IntStream.iterate(1, number -> number + 1)
                        .mapToObj(number -> number == 1 ? first : first + "-" + number)
                        .filter(each -> !alike.containsKey(each))
                        .findFirst()
                        .orElseThrow());
        boolean isCorrected = (trail.track().last().flags(0) & TrackRows.FLAG_IDENTITY_CORRECTED) != 0;
        var note = new Note(
                id,
                track,
                Note.identityOf(trail),
                by,
                repeated.map(Note::time).orElse(nowMs),
                nowMs + 1000L * forS,
                text,
                null,
                isCorrected ? true : null);
        return change(request, Map.of(id, Json.MAPPER.writeValueAsString(note)), roomFor(note))
                .thenApply(_ -> note);
    }

    private CompletableFuture<Void> change(RoutingContext request, Map<String, String> puts, Set<String> removals) {
        var past = new PastNotes(registry);
        return CompletableFuture.allOf(
                        all().filter(old -> puts.containsKey(old.note()) || removals.contains(old.note()))
                                .map(old -> past.keep(old, clock.millis()))
                                .toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> {
                    Routes.checkBeforeChange(request);
                    return registry.update(Note.TABLE, puts, removals);
                });
    }

    /** One that has run out stays until its room is needed, so a wrong clock deletes none. */
    private Set<String> roomFor(Note added) {
        Map<String, String> table = registry.table(Note.TABLE);
        if (table.size() < MOST || table.containsKey(added.note())) {
            return Set.of();
        }
        return all().filter(note -> note.until() <= added.time())
                .min(Comparator.comparingLong(Note::until))
                .map(note -> Set.of(note.note()))
                .orElseThrow(() -> new ApiException(409, "there are " + MOST + " notes already"));
    }

    private Stream<Note> all() {
        return rowsIn(registry);
    }

    /** With those that have run out, and the {@link PastNotes}. */
    public static Stream<Note> allIn(Registry registry) {
        return Stream.concat(rowsIn(registry), new PastNotes(registry).all());
    }

    private static Stream<Note> rowsIn(Registry registry) {
        return registry.table(Note.TABLE).values().stream().map(row -> Json.MAPPER.readValue(row, Note.class));
    }

    private CompletableFuture<Trail> trailIn(RoutingContext request) {
        String id = request.pathParam("id");
        var unknown = new ApiException(404, "no track with that id has been shown");
        if (!id.matches("\\p{XDigit}{1,16}")) {
            throw unknown;
        }
        return trails.apply(TrackRows.parseId(id)).thenApply(trail -> trail.orElseThrow(() -> unknown));
    }
}
