package harborwatch.api.alerts;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.history.Chunk;
import harborwatch.history.Point;
import harborwatch.history.Trail;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.services.fakes.FakeNode;
import harborwatch.services.notes.Note;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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
        List<Note> all = List.of(new Note("id", "7", SHIP, "Ada", 10, Long.MAX_VALUE, "boarded and cleared", null));

        assertThat(notes.notesOn(own, all).join()).hasSize(1);
        assertThat(notes.notesOn(trail(8, Status.LIVE, 100, 200), all).join()).hasSize(shown);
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
