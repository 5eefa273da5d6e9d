package harborwatch.alerts;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Degrees;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.Alert.Note;
import harborwatch.model.alert.AlertCommand.Act;
import harborwatch.model.alert.AlertCommand.Action;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Signal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps an alert's notes, and tells a request that is sent again from an officer who writes the same words again. */
final class Notes {
    /** Of officers' notes, none of which is ever dropped: see {@link #hasRoomFor}. */
    private static final int MOST = 100;

    /** Of the system's own, which a sender can cause without end. See {@link #worthOf} for which goes. */
    private static final int MOST_REMARKS = 100;

    private static final String OF_A_KIND = "The emergency ";
    private static final String OF_A_PLACE = "A signal of ";
    private static final String OF_AN_OFFICERS_PLACE = "An officer's call of ";
    private static final String SOME_DROPPED = "The system's oldest notes on this alert have made room for newer ones.";

    static final long RESENT_WITHIN_MS = 60_000;

    private final AlertDraft alert;

    /** The first version that had each of the officers' notes. */
    private final Map<Note, Long> versions = new HashMap<>(0);

    /** The same among the versions of a merged alert, for the notes that were meant for that one. */
    private final Map<Note, Origin> origins = new HashMap<>(0);

    private record Origin(long alert, long version) {}

    Notes(AlertDraft alert) {
        this.alert = alert;
        // Earlier releases kept no versions. This one surely has those notes, so a request from before it is a repeat.
        alert.notes.stream().filter(note -> !isSystems(note)).forEach(note -> versions.put(note, alert.version));
    }

    /**
     * @param seen the version that the officer saw, or 0 if the request does not say
     * @param via the merged alert whose version that is, or 0 if it is this one's
     */
    void sign(String by, String text, long seen, long via, long nowMs) {
        if (!isResent(by, text, seen, via, nowMs)) {
            var note = new Note(by, nowMs, text);
            versions.put(note, alert.version + 1);
            if (via != 0 && seen != 0) {
                origins.put(note, new Origin(via, seen + 1));
            }
            alert.notes.add(note);
        }
    }

    /** There is as much room again for those that come with an acknowledgement or a close, also of a merged alert. */
    boolean hasRoomFor(Act act, String text, long nowMs) {
        boolean settles = act.action() == Action.ACKNOWLEDGE || act.action() == Action.CLOSE || act.via() != 0;
        return alert.notes.stream().filter(note -> !isSystems(note)).count() < (settles ? 2 * MOST : MOST)
                || isResent(act.by(), text, act.version(), act.via(), nowMs);
    }

    private boolean isResent(String by, String text, long seen, long via, long nowMs) {
        boolean isTheirLast = true;
        for (Note note : alert.notes.reversed()) {
            if (note.by().equals(by) && note.text().equals(text)) {
                Long version = firstVersionOf(note, via);
                return (version != null && seen != 0 && (via != 0 || seen <= alert.version))
                        ? seen < version
                        : isTheirLast && nowMs - note.timeMs() < RESENT_WITHIN_MS;
            }
            isTheirLast &= !note.by().equals(by);
        }
        return false;
    }

    private @Nullable Long firstVersionOf(Note note, long via) {
        if (via == 0) {
            return versions.get(note);
        }
        Origin origin = origins.get(note);
        return origin != null && origin.alert == via ? origin.version : null;
    }

    /** The system's own. Returns false if it has said so before, as it would for every repeat of a signal. */
    boolean remark(String text, long nowMs) {
        boolean isNew = alert.notes.stream()
                .noneMatch(note -> isSystems(note) && note.text().equals(text));
        if (isNew) {
            addRemark(text, nowMs);
        }
        return isNew;
    }

    void inherit(Notes others) {
        for (Note note : others.alert.notes) {
            if (isSystems(note)) {
                remark(note.text(), note.timeMs());
            } else if (!alert.notes.contains(note)) {
                versions.put(note, alert.version + 1);
                Long there = others.versions.get(note);
                if (there != null) {
                    origins.put(note, others.origins.getOrDefault(note, new Origin(others.alert.id, there)));
                }
                alert.notes.add(note);
            }
        }
        alert.notes.sort(Comparator.comparingLong(Note::timeMs));
    }

    void remarkOnKind(String news, long nowMs) {
        var _ = remark(OF_A_KIND + news + ".", nowMs);
    }

    void remarkOnPlace(Place place, long timeMs, boolean isOfficers, long nowMs) {
        String text = String.format(
                Locale.ROOT,
                "%s%s gave the position %.4f, %.4f, within %.0f m.",
                isOfficers ? OF_AN_OFFICERS_PLACE : OF_A_PLACE,
                Raiser.dateOf(timeMs),
                Degrees.fromE7(place.latE7()),
                Degrees.fromE7(place.lonE7()),
                place.errM());
        var _ = remark(text, nowMs);
    }

    void addRemark(String text, long nowMs) {
        alert.notes.add(new Note(Alert.SYSTEM, nowMs, text));
        List<Note> remarks = alert.notes.stream().filter(Notes::isSystems).toList();
        if (remarks.size() > MOST_REMARKS) {
            remarks.stream()
                    .filter(note ->
                            !note.text().startsWith(OF_A_KIND) && !note.text().equals(SOME_DROPPED))
                    .min(Comparator.comparingInt(note -> worthOf(note.text())))
                    .ifPresent(oldest -> {
                        alert.notes.remove(oldest);
                        var _ = remark(SOME_DROPPED, nowMs);
                    });
        }
    }

    /** The oldest of the least worth goes first. A drifting craft gives many positions, and nothing repeats an officer's call. */
    private static int worthOf(String remark) {
        boolean isOfficers = remark.startsWith(OF_AN_OFFICERS_PLACE) || remark.startsWith(Signal.OFFICER);
        return isOfficers ? 2 : remark.startsWith(OF_A_PLACE) ? 0 : 1;
    }

    private static boolean isSystems(Note note) {
        return note.by().equals(Alert.SYSTEM);
    }

    /** The versions, in the order of the notes. */
    void write(ByteWriter out) {
        alert.notes.forEach(note -> out.putVarint(versions.getOrDefault(note, 0L)));
    }

    boolean haveOrigins() {
        return !origins.isEmpty();
    }

    void writeOrigins(ByteWriter out) {
        for (Note note : alert.notes) {
            Origin origin = origins.get(note);
            if (origin != null) {
                out.putLong(note.timeMs())
                        .putString(note.by())
                        .putVarint(origin.alert)
                        .putVarint(origin.version);
            }
        }
    }

    void readOrigins(ByteReader in) {
        while (in.remaining() > 0) {
            long timeMs = in.getLong();
            String by = in.getString();
            var origin = new Origin(in.getVarint(), in.getVarint());
            alert.notes.stream()
                    .filter(note -> note.timeMs() == timeMs && note.by().equals(by) && !origins.containsKey(note))
                    .findFirst()
                    .ifPresent(note -> origins.put(note, origin));
        }
    }

    void read(ByteReader in) {
        for (Note note : alert.notes) {
            long version = in.remaining() == 0 ? 0 : in.getVarint();
            if (version != 0) {
                versions.put(note, version);
            }
        }
    }
}
