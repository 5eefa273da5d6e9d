package harborwatch.api.alerts;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.TestServer;
import harborwatch.history.Chunk;
import harborwatch.history.Point;
import harborwatch.history.Trail;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.services.Json;
import harborwatch.services.fakes.FakeNode;
import harborwatch.services.notes.Note;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NamesakesNotesTest {
    private static final String SHIP = "mmsi:240000123";

    /** The other track lasts from 100 to 200 ms. One that was live only before that is from before a restore. */
    @ParameterizedTest
    @CsvSource({"LIVE,190,0", "ENDED,190,1", "ENDED,50,1", "LIVE,50,1"})
    void aNoteGoesToAnotherTrackWithItsIdentityOnlyOnceItsOwnIsOver(Status status, long lastMs, int shown) {
        Trail own = trail(7, status, 0, lastMs);
        var notes = new NoteEndpoints(
                new FakeNode(), _ -> CompletableFuture.completedFuture(Optional.of(own)), InstantSource.system());
        List<Note> all =
                List.of(new Note("id", "7", SHIP, "Ada", 10, Long.MAX_VALUE, "boarded and cleared", null, null));

        assertThat(notes.notesOn(own, all).join()).hasSize(1);
        assertThat(notes.notesOn(trail(8, Status.LIVE, 100, 200), all).join()).hasSize(shown);
    }

    /** Track 7 has the note. It may have been merged into 9, and the history of both may have expired. */
    @ParameterizedTest
    @CsvSource({
        "true,false,false",
        "true,true,false",
        "true,true,true",
        "true,false,true",
        "false,true,false",
        "false,false,true"
    })
    void oneWrittenUnderASupervisorsIdentityFollowsItOnlyIfThatHasStood(
            boolean isTakenBack, boolean isMerged, boolean isExpired) {
        var known = new HashMap<>(Map.of(7L, trail(7, isMerged ? Status.MERGED : Status.ENDED, 0, 40)));
        Trail boat = Objects.requireNonNull(known.get(7L));
        if (isMerged) {
            boat.track().last().setMergedInto(0, 9);
            boat = new Trail(trail(9, Status.ENDED, 0, 50).track(), List.of(7L), 0, false);
            known.put(9L, boat);
        }
        if (isTakenBack) {
            boat.track().last().setIdentity(0, Identity.NONE, null);
        }
        var node = new FakeNode();
        var note = new Note("id", "7", SHIP, "Ada", 10, Long.MAX_VALUE, "no lights", null, true);
        node.tables.put(Note.TABLE, Map.of("id", Json.MAPPER.writeValueAsString(note)));
        var notes = new NoteEndpoints(
                node,
                id -> CompletableFuture.completedFuture(Optional.ofNullable(known.get(id))),
                InstantSource.system());
        if (isExpired) {
            notes.dropFormerIdentity(boat.track().id()).join();
            known.clear();
        }
        List<Note> all = NoteEndpoints.allIn(node).toList();

        assertThat(notes.notesOn(boat, all).join()).hasSize(1);
        assertThat(notes.notesOn(trail(8, Status.LIVE, 100, 200), all).join()).hasSize(isTakenBack ? 0 : 1);
    }

    @Test
    void theSameWordsAreASecondNoteOnceTheyCanBeNoRepeat() throws IOException {
        var nowMs = new AtomicLong(1_000_000);
        var node = new FakeNode();
        Trail boat = trail(7, Status.LIVE, 0, 50);
        boat.track().last().setHead(0, 1, Status.LIVE, Kind.VESSEL, TrackRows.FLAG_IDENTITY_CORRECTED);
        var notes = new NoteEndpoints(
                node,
                _ -> CompletableFuture.completedFuture(Optional.of(boat)),
                () -> Instant.ofEpochMilli(nowMs.get()));
        try (var server = new TestServer(node, "127.0.0.1", TestServer.ROOMY, notes)) {
            for (long timeMs : List.of(1_000_000L, 1_015_000L, 1_070_000L, 1_085_000L)) {
                nowMs.set(timeMs);
                server.send(server.post("/v1/tracks/7/notes", TestServer.ADMIN, "{\"text\":\"Called, no answer\"}"));
            }
        }
        assertThat(NoteEndpoints.allIn(node))
                .allMatch(note -> note.identityCorrected() != null)
                .map(Note::time)
                .containsExactlyInAnyOrder(1_000_000L, 1_070_000L);
    }

    private static Trail trail(long id, Status status, long firstMs, long lastMs) {
        var last = new TrackRows();
        int row = last.add(id);
        last.setHead(row, 1, status, Kind.VESSEL, 0);
        last.setPosition(row, lastMs, 0, 0, 5, 0);
        last.setIdentity(row, Identity.keyOf(SHIP), SHIP);
        List<Point> points = List.of(new Point(firstMs, 0, 0, 0, 0, 0, SHIP));
        return new Trail(new Chunk(0, 1, last, points, List.of()), List.of(), 0, false);
    }
}
