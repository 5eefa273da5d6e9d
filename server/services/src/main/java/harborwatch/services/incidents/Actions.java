package harborwatch.services.incidents;

import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.PublishedAlert;
import harborwatch.services.Json;
import harborwatch.services.audit.AuditEvent;
import harborwatch.services.notes.Note;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** What people did to an incident's alerts and tracks. What an alert does not remember comes from the audit log. */
public final class Actions {
    private static final Pattern ON_ALERTS = Pattern.compile("POST /v1/alerts(?:/(\\p{XDigit}+))?/?(?:\\?.*)?");
    private static final Pattern NOTE = Pattern.compile("POST /v1/tracks/(\\p{XDigit}{1,16})/notes\\b.*");

    /** An audit event is dated before it is done. */
    private static final long DONE_WITHIN_MS = 5_000;

    /** The last three are as in the request. */
    record Action(
            long time,
            String by,
            String action,
            @Nullable String alert,
            @Nullable String track,
            @Nullable String text,
            @Nullable String into,
            @Nullable String identity,
            @Nullable Integer forS) {
        static Action onAlert(String what, PublishedAlert alert, PublishedAlert.Entry entry) {
            return new Action(entry.time(), entry.by(), what, alert.alert(), null, entry.text(), null, null, null);
        }

        static Action noteOnTrack(long time, String by, String track, String text) {
            return new Action(time, by, "note", null, track, text, null, null, null);
        }
    }

    private final List<PublishedAlert> alerts;
    private final Long2ObjectMap<PublishedAlert> byId = new Long2ObjectOpenHashMap<>();
    private final LongSet tracks;
    private final Set<String> identities;

    public Actions(List<PublishedAlert> alerts, LongSet tracks, Set<String> identities) {
        this.alerts = alerts;
        this.tracks = tracks;
        this.identities = identities;
        alerts.forEach(alert -> byId.put(TrackRows.parseId(alert.alert()), alert));
    }

    /** In order of time. {@code notes} are those that the cluster still has of the period. */
    public List<Action> among(List<AuditEvent> auditEvents, List<Note> notes) {
        List<Note> kept = notes.stream()
                .filter(note -> isAmong(tracks, note.track())
                        || (note.identity() != null && identities.contains(note.identity())))
                .toList();
        Stream<Action> logged = auditEvents.stream()
                .filter(auditEvent -> Objects.equals(auditEvent.status(), 200))
                .flatMap(this::in)
                .filter(done -> kept.stream().noneMatch(note -> wrote(done, note)));
        Map<String, List<PublishedAlert>> merged =
                alerts.stream().collect(Collectors.groupingBy(alert -> Strings.nullToEmpty(alert.into())));
        return Streams.concat(
                        alerts.stream().flatMap(alert -> on(alert, merged.getOrDefault(alert.alert(), List.of()))),
                        kept.stream()
                                .map(note -> Action.noteOnTrack(note.time(), note.by(), note.track(), note.text()))
                                .distinct(),
                        logged)
                .sorted(Comparator.comparingLong(Action::time))
                .toList();
    }

    private static boolean wrote(Action done, Note note) {
        return done.track != null
                && done.text != null
                && Math.abs(done.time - note.time()) <= Note.REPEAT_MS
                && note.wasWritten(done.track, done.by, done.text);
    }

    boolean concerns(AuditEvent auditEvent) {
        return (Objects.equals(auditEvent.status(), 200) || isInDoubt(auditEvent))
                && in(auditEvent).findAny().isPresent();
    }

    /** It may have been done. A status is saved after the answer, so a kill can lose it. */
    static boolean isInDoubt(AuditEvent auditEvent) {
        return auditEvent.status() == null || auditEvent.status() >= 500;
    }

    static OptionalLong notedTrack(AuditEvent auditEvent) {
        Matcher note = NOTE.matcher(auditEvent.request());
        return note.matches() ? OptionalLong.of(TrackRows.parseId(note.group(1))) : OptionalLong.empty();
    }

    static boolean noteLasts(AuditEvent auditEvent, long until) {
        return auditEvent.time() + 1_000L * bodyOf(auditEvent).path("for_s").intValue(Note.USUAL_S) >= until;
    }

    private Stream<Action> in(AuditEvent auditEvent) {
        JsonNode body = bodyOf(auditEvent);
        Function<String, @Nullable String> field = name -> body.path(name).stringValue(null);
        String action = body.path("action").stringValue("");
        Matcher note = NOTE.matcher(auditEvent.request());
        Matcher onAlerts = ON_ALERTS.matcher(auditEvent.request());
        if (note.matches() && isAmong(tracks, note.group(1))) {
            return Stream.of(Action.noteOnTrack(
                    auditEvent.time(),
                    auditEvent.name(),
                    note.group(1),
                    body.path("text").stringValue("").strip()));
        }
        String into = action.equals("merge") ? field.apply("into") : null;
        if (auditEvent.request().startsWith("POST /v1/corrections")
                && (isAmong(tracks, field.apply("track")) || isAmong(tracks, into))) {
            return Stream.of(new Action(
                    auditEvent.time(),
                    auditEvent.name(),
                    action,
                    null,
                    field.apply("track"),
                    null,
                    into,
                    field.apply("identity"),
                    null));
        }
        boolean shelves = action.equals("shelve");
        if (!onAlerts.matches() || !(shelves || action.equals("acknowledge"))) {
            return Stream.empty();
        }
        // A request for many alerts succeeds though it is refused for some.
        boolean isForOne = onAlerts.group(1) != null;
        return (isForOne ? Stream.of(onAlerts.group(1)) : body.path("versions").propertyNames().stream())
                .filter(id -> isAmong(byId.keySet(), id) && (shelves || isForgotten(auditEvent, id)))
                .map(id -> new Action(
                        auditEvent.time(),
                        auditEvent.name(),
                        isForOne ? action : "ask_to_" + action,
                        id,
                        null,
                        null,
                        null,
                        null,
                        shelves ? body.path("for_s").intValue(0) : null));
    }

    /** An alert that sounds again forgets its acknowledgement, and keeps the first one after that. */
    private boolean isForgotten(AuditEvent acknowledgement, String alert) {
        PublishedAlert.Entry kept = byId.get(TrackRows.parseId(alert)).acknowledged();
        return kept == null
                || kept.time() - acknowledgement.time()
                        > (kept.by().equals(acknowledgement.name()) ? DONE_WITHIN_MS : 0);
    }

    /** Without what it has only taken over from alerts that were merged into it. */
    private static Stream<Action> on(PublishedAlert alert, List<PublishedAlert> merged) {
        return Streams.concat(
                Stream.ofNullable(alert.acknowledged())
                        .filter(entry -> merged.stream().noneMatch(other -> entry.equals(other.acknowledged())))
                        .map(entry -> Action.onAlert("acknowledge", alert, entry)),
                alert.notes().stream()
                        .filter(entry ->
                                merged.stream().noneMatch(other -> other.notes().contains(entry)))
                        .map(entry -> Action.onAlert("note", alert, entry)),
                Stream.ofNullable(alert.closedBy()).map(entry -> Action.onAlert("close", alert, entry)));
    }

    /** The log has only the start of a long one. */
    private static JsonNode bodyOf(AuditEvent auditEvent) {
        try {
            return Json.MAPPER.readTree(Strings.nullToEmpty(auditEvent.body()));
        } catch (JacksonException _) {
            return Json.MAPPER.missingNode();
        }
    }

    private static boolean isAmong(LongSet ids, @Nullable String id) {
        return id != null && id.matches("\\p{XDigit}{1,16}") && ids.contains(TrackRows.parseId(id));
    }
}
