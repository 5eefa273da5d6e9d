package harborwatch.api.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import harborwatch.api.TestServer;
import harborwatch.api.alerts.NoteEndpoints;
import harborwatch.history.Chunk;
import harborwatch.history.Distress;
import harborwatch.history.Playback;
import harborwatch.history.Trail;
import harborwatch.history.archive.Extent;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Bbox;
import harborwatch.model.Degrees;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import harborwatch.model.UntrackedReport;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Priority;
import harborwatch.services.audit.AuditEvent;
import harborwatch.services.fakes.FakeNode;
import harborwatch.services.incidents.Actions;
import harborwatch.services.incidents.IncidentBundle;
import harborwatch.services.notes.Note;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IncidentBundleTest implements IncidentBundle.Source {
    private static final long FROM = 1_800_000_000_000L;
    private static final long NOW = FROM + 7_200_000;

    private final TrackedObservations saved = new TrackedObservations();
    private final FakeNode registry = new FakeNode();
    private final List<AuditEvent> auditEvents = new ArrayList<>();
    private final List<Alert> open = new ArrayList<>();
    private long identity = Identity.NONE;
    private boolean isExercise;

    @Override
    public boolean isExercise() {
        return isExercise;
    }

    @Test
    void onlyThatOfAnExerciseSaysThatItWasOne() throws IOException {
        assertThat(linesOf("incident.json")).noneMatch(line -> line.contains("exercise"));

        isExercise = true;
        assertThat(linesOf("incident.json")).anyMatch(line -> line.matches(" *\"exercise\" : true,"));
    }

    @Test
    void farAlertsDoNotCountTowardTheLimit() throws IOException {
        for (int id = 0; id <= 50_000; id++) {
            var alert = new AlertDraft(id, Cause.DISTRESS, Priority.EMERGENCY, FROM, new Alert.Origin(0, 1, FROM));
            alert.place = new Place(id == 50_000 ? 0 : Degrees.toE7(40), 0, 5);
            open.add(alert.toAlert());
        }
        assertThat(linesOf("alerts.jsonl")).hasSize(1);
    }

    @Test
    void aLatePositionOfThePeriodIsThereThoughItCameAfterIt() throws IOException {
        Observations rows = saved.rows();
        for (long measured : new long[] {FROM + 1_000, FROM + 61_000}) {
            UntrackedReport.setLate(rows, rows.add("satellite", measured - FROM, measured, 0, 0), FROM + 3_600_000);
            saved.tracks().add(7);
        }
        assertThat(linesOf("observations.jsonl")).singleElement().asString().contains("" + (FROM + 1_000));
    }

    @Test
    void correctionsNotesAndShelvingsOfItsTracksAndAlertsAreAmongTheActions() throws IOException {
        var alert = new AlertDraft(10, Cause.DISTRESS, Priority.WARNING, FROM, new Alert.Origin(0, 1, FROM));
        alert.zone = "z1";
        open.add(alert.toAlert());
        log("POST /v1/corrections", "{'action':'merge','track':'9','into':'7'}", 200);
        log("POST /v1/corrections", "{'action':'end','track':'8','into':'none'}", 200);
        log("POST /v1/corrections", "{'action':'end','track':'7'}", 409);
        log("POST /v1/tracks/7/notes", "{'text':'since deleted'}", 200);
        log("POST /v1/tracks/7/notes", "{'text':'kept'}", 200);
        log("POST /v1/alerts/a", "{'action':'shelve','for_s':60}", 200);
        log("POST /v1/alerts", "{'action':'shelve','for_s':0,'versions':{'a':1,'b':1}}", 200);
        log("POST /v1/tokens", "{'name':'cut sh…", 200);
        assertThat(linesOf("actions.jsonl"))
                .map(line -> line.replaceAll(".*\"action\":|[\"}]", ""))
                .containsExactly(
                        "note,track:7,text:kept",
                        "merge,track:9,into:7",
                        "note,track:7,text:since deleted",
                        "shelve,alert:a,for_s:60",
                        "ask_to_shelve,alert:a,for_s:0");
        assertThat(linesOf("incident.json")).anyMatch(line -> line.contains("Cable z1"));
    }

    @Test
    void aNoteThatHasMovedToAnotherTrackIsListedOnce() {
        log("POST /v1/tracks/7/notes", "{'text':'moved'}", 200);
        var moved = new Note(Note.idOf("7", "Ada", "moved"), "8", null, "Ada", FROM, NOW, "moved", "9", null);

        assertThat(new Actions(List.of(), LongSet.of(7, 8), Set.of()).among(auditEvents, List.of(moved)))
                .hasSize(1);
    }

    @Test
    void soIsOneThatAnAlertHasTakenOver() throws IOException {
        for (int id = 1; id <= 2; id++) {
            var alert = new AlertDraft(id, Cause.DISTRESS, Priority.WARNING, FROM, new Alert.Origin(0, 1, FROM));
            alert.into = id - 1L;
            alert.notes.add(new Alert.Note("Ada", FROM, "hailed"));
            open.add(alert.toAlert());
        }
        assertThat(linesOf("actions.jsonl"))
                .filteredOn(line -> line.contains("hailed"))
                .hasSize(1);
    }

    @Test
    void aCallThatHasSinceComeFromElsewhereIsThere() throws IOException {
        var alert = new AlertDraft(1, Cause.DISTRESS, Priority.EMERGENCY, FROM, new Alert.Origin(0, 1, FROM));
        alert.place = new Place(Degrees.toE7(2), 0, 5);
        alert.otherPlaces.add(Bbox.ofDegrees(0, 0, 0, 0));
        open.add(alert.toAlert());
        assertThat(linesOf("alerts.jsonl")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"mmsi:240000001, mmsi:240000002, EPIRB", ", , SART"})
    void soIsOneThatHasLostItsTrackOrHasANewOne(@Nullable String hers, @Nullable String others, Emergency theirs)
            throws IOException {
        identity = hers == null ? Identity.NONE : Identity.keyOf(hers);
        for (int id = 1; id <= 2; id++) {
            var alert = new AlertDraft(id, Cause.DISTRESS, Priority.EMERGENCY, FROM, new Alert.Origin(0, 1, FROM));
            alert.place = new Place(Degrees.toE7(2), 0, 5);
            alert.identity = id == 1 ? hers : others;
            alert.emergency = id == 1 ? Emergency.EPIRB : theirs;
            open.add(alert.toAlert());
        }
        assertThat(linesOf("alerts.jsonl")).singleElement().asString().contains("\"alert\":\"1\"");
    }

    @Test
    void anAcknowledgementIsThereOnceAlsoIfItsAlertHasSoundedAgain() throws IOException {
        var alert = new AlertDraft(10, Cause.DISTRESS, Priority.EMERGENCY, FROM, new Alert.Origin(0, 1, FROM));
        alert.acknowledged = new Alert.Mark("Boris", FROM + 9_050);
        open.add(alert.toAlert());
        String body = "{\"action\":\"acknowledge\"}";
        auditEvents.add(new AuditEvent("", FROM + 2_000, "t", "Anna", "f", "POST /v1/alerts/a", body, 200));
        auditEvents.add(new AuditEvent("", FROM + 9_000, "t", "Boris", "f", "POST /v1/alerts/a", body, 200));

        assertThat(linesOf("actions.jsonl"))
                .filteredOn(line -> line.contains("acknowledge"))
                .map(line -> line.replaceAll(".*\"by\":\"|\".*", ""))
                .containsExactly("Anna", "Boris");
    }

    @Test
    void aCorrectionOfUnknownOutcomeIsAGap() throws IOException {
        auditEvents.add(new AuditEvent(
                "", FROM + 5, "t", "Ada", "f", "POST /v1/corrections", "{\"action\":\"end\",\"track\":\"7\"}", null));
        assertThat(String.join("", linesOf("incident.json"))).containsPattern("action_gaps[^]]*" + (FROM + 5));
        assertThat(linesOf("actions.jsonl")).noneMatch(line -> line.contains("end"));
    }

    @Test
    void aRemovedNoteIsThereIfItsShipHadItByHerIdentityOrFromTheDayBefore() throws IOException {
        noteHoursBefore(20, "7", "{'text':'gone since'}");
        noteHoursBefore(20, "7", "{'text':'gone before','for_s':60}");
        noteHoursBefore(1, "6", "{'text':'gone, of her last track'}");
        noteHoursBefore(1, "5", "{'text':'gone, of another ship'}");
        assertThat(linesOf("actions.jsonl").toString())
                .contains("gone since", "her last")
                .doesNotContain("gone before", "another");
    }

    @Test
    void soIsOneFromTheWeekBefore() throws IOException {
        var nowMs = new AtomicLong(FROM - 100 * 3_600_000L);
        var last = new TrackRows(1);
        last.add(7);
        var trail = Optional.of(new Trail(new Chunk(0, 1, last, List.of(), List.of()), List.of(), 0, false));
        var notes = new NoteEndpoints(
                registry, _ -> CompletableFuture.completedFuture(trail), () -> Instant.ofEpochMilli(nowMs.get()));
        try (var server = new TestServer(registry, "127.0.0.1", TestServer.ROOMY, notes)) {
            server.send(
                    server.post("/v1/tracks/7/notes", TestServer.ADMIN, "{\"text\":\"gone since\",\"for_s\":999999}"));
            nowMs.set(NOW);
            String id = Iterables.getOnlyElement(registry.table(Note.TABLE).keySet());
            server.send(server.request("/v1/notes/" + id, TestServer.ADMIN).DELETE());
        }
        assertThat(registry.table(Note.TABLE)).isEmpty();
        assertThat(linesOf("actions.jsonl").toString()).contains("gone since");
    }

    private void noteHoursBefore(int hours, String track, String body) {
        auditEvents.add(new AuditEvent(
                "",
                FROM - hours * 3_600_000L,
                "t",
                "Ada",
                "f",
                "POST /v1/tracks/" + track + "/notes",
                body.replace('\'', '"'),
                200));
    }

    @Override
    public boolean mayHaveBorne(long track, Set<String> identities) {
        return track == 6;
    }

    private void log(String request, String body, int status) {
        auditEvents.add(new AuditEvent(
                "", FROM + auditEvents.size(), "t", "Ada", "f", request, body.replace('\'', '"'), status));
    }

    @Override
    public IncidentBundle.Entered entered(Period span, Predicate<AuditEvent> isWanted) {
        return new IncidentBundle.Entered(
                auditEvents.stream()
                        .filter(auditEvent -> span.contains(auditEvent.time()))
                        .filter(isWanted)
                        .toList(),
                List.of(),
                Stream.concat(
                                Stream.of(new Note(
                                        Note.idOf("7", "Ada", "kept"),
                                        "7",
                                        null,
                                        "Ada",
                                        FROM - 1,
                                        NOW,
                                        "kept",
                                        null,
                                        null)),
                                NoteEndpoints.allIn(registry))
                        .toList(),
                zone -> Optional.of("Cable " + zone));
    }

    @Override
    public ObservationPage observations(ObservationQuery query) {
        var span = new Period(query.after().time(), query.through().time() - 1);
        int[] found = IntStream.range(0, saved.size())
                .filter(row -> span.contains(saved.rows().time[row]))
                .toArray();
        return new ObservationPage(saved.pick(found), query.through(), 0, Gaps.NONE, 0);
    }

    @Override
    public Playback playback(Bbox box, long from, long to, long stepMs) {
        var last = new TrackRows(1);
        last.add(7);
        last.setIdentity(0, identity, null);
        return new Playback(
                Gaps.NONE.ofObservations(0),
                NOW,
                from,
                to,
                List.of(),
                List.of(new Chunk(0, 1, last, List.of(), List.of())),
                Map.of(),
                Map.of(),
                Map.of(),
                Map.of(7L, List.of(new Distress(Emergency.EPIRB, from, to))),
                Map.of());
    }

    @Override
    public IncidentBundle.Alerts alerts(Period span, Predicate<Alert> isWanted, int limit) {
        return new IncidentBundle.Alerts(
                open.stream().filter(isWanted).limit(limit).toList(), List.of());
    }

    private List<String> linesOf(String file) throws IOException {
        var bytes = new ByteArrayOutputStream();
        new IncidentBundle(
                        this,
                        new Extent(Bbox.ofDegrees(-1, -1, 1, 1), new Period(FROM, FROM + 60_000)),
                        Optional.empty(),
                        NOW)
                .write(bytes, "north-desk", NOW, List.of());
        try (var zip = new ZipInputStream(new ByteArrayInputStream(bytes.toByteArray()))) {
            while (!zip.getNextEntry().getName().equals(file)) {}
            return new String(zip.readAllBytes(), UTF_8).lines().toList();
        }
    }
}
