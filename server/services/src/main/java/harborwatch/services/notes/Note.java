package harborwatch.services.notes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import harborwatch.history.Trail;
import harborwatch.model.Identity;
import harborwatch.model.TrackRows;
import org.jspecify.annotations.Nullable;

/**
 * An officer's note on a track.
 *
 * @param heir the track that has had the reports of its own since a supervisor merged or ended that
 * @param identityCorrected true if the identity was a supervisor's word, which may be taken back; else absent
 */
public record Note(
        String note,
        String track,
        @Nullable String identity,
        String by,
        long time,
        long until,
        String text,
        @Nullable String heir,
        @Nullable Boolean identityCorrected) {
    public static final String TABLE = "notes";
    public static final int USUAL_S = 86_400;

    /** The same words by the same person within this time are taken for a repeat of the request. */
    public static final long REPEAT_MS = 60_000;

    /** By the track on which it was written, so that one which is sent again takes its own place. A later one adds its number. */
    public static String idOf(String track, String by, String text) {
        return Hashing.farmHashFingerprint64()
                .hashString(String.join("\n", track, by, text), UTF_8)
                .toString();
    }

    /** Whether its id is that of some note with these words. */
    public boolean wasWritten(String onTrack, String author, String words) {
        return (note + "-").startsWith(idOf(onTrack, author, words) + "-");
    }

    public Note on(String id, @Nullable String next) {
        return new Note(note, id, identity, by, time, until, text, next, identityCorrected);
    }

    public Note withoutIdentity() {
        return new Note(note, track, null, by, time, until, text, heir, null);
    }

    Note endedBy(long timeMs) {
        return new Note(note, track, identity, by, time, Math.min(until, timeMs), text, heir, identityCorrected);
    }

    public boolean isPartOf(Trail trail) {
        long id = TrackRows.parseId(track);
        return id == trail.track().id() || trail.mergedFrom().contains(id);
    }

    public boolean isOn(Trail trail) {
        return isPartOf(trail) || (identity != null && identity.equals(identityOf(trail)) && !sharesIdentity(trail));
    }

    public static @Nullable String identityOf(Trail trail) {
        TrackRows last = trail.track().last();
        return Identity.text(last.identity(0), last.identityText(0));
    }

    private static boolean sharesIdentity(Trail trail) {
        return (trail.track().last().flags(0) & TrackRows.FLAG_IDENTITY_CONFLICT) != 0;
    }
}
