package harborwatch.model.alert;

import harborwatch.model.Bbox;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Emergency;
import harborwatch.model.Sections;
import harborwatch.model.UnknownFormatException;
import harborwatch.model.alert.Alert.Mark;
import harborwatch.model.alert.Alert.Note;
import harborwatch.model.alert.Alert.Origin;
import org.jspecify.annotations.Nullable;

/** The stored form of an {@link Alert}: tagged sections, of which a further kind of alert adds its own. */
public final class AlertCodec {
    private static final int HEAD = 1;
    private static final int STATE = 2;
    private static final int IDENTITY = 3;
    private static final int SENSOR = 4;
    private static final int PLACE = 5;
    private static final int DOUBT = 6;
    private static final int TEXT = 7;
    private static final int ACKNOWLEDGED = 8;
    private static final int NOTES = 9;
    private static final int CLOSED = 10;
    private static final int PREVIOUS = 11;
    private static final int SHELVED = 12;
    private static final int ZONE = 13;
    private static final int OTHER_TRACK = 14;
    private static final int OTHER_IDENTITY = 15;
    // These are optional.
    private static final int CALLED = 80;
    private static final int OTHER_PLACES = 83;
    private static final int LAST_SEEN = 84;

    private AlertCodec() {}

    public static byte[] encode(Alert alert) {
        var out = new ByteWriter();
        out.putSection(HEAD, head -> writeHead(alert, head));
        out.putSection(STATE, state -> writeState(alert, state));
        putText(out, IDENTITY, alert.identity());
        putText(out, ZONE, alert.zone());
        if (alert.otherTrack() != 0) {
            out.putSection(OTHER_TRACK, body -> body.putVarint(alert.otherTrack()));
        }
        putText(out, OTHER_IDENTITY, alert.otherIdentity());
        putText(out, SENSOR, alert.sensor());
        if (alert.calledMs() != alert.raisedMs()) {
            out.putSection(CALLED, body -> body.putLong(alert.calledMs()));
        }
        putPlace(out, PLACE, alert.place());
        putPlace(out, LAST_SEEN, alert.lastSeen());
        if (!alert.otherPlaces().isEmpty()) {
            out.putSection(OTHER_PLACES, body -> alert.otherPlaces().forEach(box -> box.write(body)));
        }
        putText(out, DOUBT, alert.doubt());
        putText(out, TEXT, alert.text());
        putMark(out, ACKNOWLEDGED, alert.acknowledged());
        out.putSection(NOTES, notes -> {
            for (Note note : alert.notes()) {
                notes.putString(note.by()).putLong(note.timeMs()).putString(note.text());
            }
        });
        putMark(out, SHELVED, alert.shelved());
        putMark(out, CLOSED, alert.closed());
        Origin previous = alert.previous();
        if (previous != null) {
            out.putSection(PREVIOUS, body -> write(previous, body));
        }
        return out.toBytes();
    }

    public static Alert decode(byte[] bytes) {
        Sections sections = Sections.read("an alert", new ByteReader(bytes), OTHER_IDENTITY);
        AlertDraft alert = readHead(sections.reader(HEAD));
        readState(alert, sections.reader(STATE));
        alert.identity = text(sections, IDENTITY);
        alert.zone = text(sections, ZONE);
        alert.otherTrack =
                sections.has(OTHER_TRACK) ? sections.reader(OTHER_TRACK).getVarint() : 0;
        alert.otherIdentity = text(sections, OTHER_IDENTITY);
        alert.sensor = text(sections, SENSOR);
        alert.calledMs = sections.has(CALLED) ? sections.reader(CALLED).getLong() : alert.raisedMs;
        alert.place = place(sections, PLACE);
        alert.lastSeen = place(sections, LAST_SEEN);
        for (ByteReader boxes = sections.reader(OTHER_PLACES); boxes.remaining() > 0; ) {
            alert.otherPlaces.add(Bbox.read(boxes));
        }
        alert.doubt = text(sections, DOUBT);
        alert.text = text(sections, TEXT);
        alert.acknowledged = mark(sections.reader(ACKNOWLEDGED));
        for (ByteReader notes = sections.reader(NOTES); notes.remaining() > 0; ) {
            alert.notes.add(new Note(notes.getString(), notes.getLong(), notes.getString()));
        }
        alert.shelved = mark(sections.reader(SHELVED));
        alert.closed = mark(sections.reader(CLOSED));
        alert.previous = sections.has(PREVIOUS) ? readOrigin(sections.reader(PREVIOUS)) : null;
        return alert.toAlert();
    }

    /** Reads an ordinal. One beyond the last is a later release's. */
    public static <E extends Enum<E>> E oneOf(E[] values, ByteReader in) {
        int ordinal = in.getByte();
        if (ordinal >= values.length) {
            throw new UnknownFormatException("%s %d is known only to a later release"
                    .formatted(values[0].getDeclaringClass().getSimpleName(), ordinal));
        }
        return values[ordinal];
    }

    public static void putText(ByteWriter out, int tag, @Nullable String text) {
        if (text != null) {
            out.putSection(tag, body -> body.putString(text));
        }
    }

    public static @Nullable String text(Sections sections, int tag) {
        return sections.has(tag) ? sections.reader(tag).getString() : null;
    }

    public static void putPlace(ByteWriter out, int tag, @Nullable Place place) {
        if (place != null) {
            out.putSection(tag, place::write);
        }
    }

    public static @Nullable Place place(Sections sections, int tag) {
        return sections.has(tag) ? Place.read(sections.reader(tag)) : null;
    }

    private static void writeHead(Alert alert, ByteWriter out) {
        out.putVarint(alert.id()).putByte(alert.on().ordinal());
        out.putByte(alert.priority().ordinal()).putLong(alert.raisedMs());
        write(alert.origin(), out);
    }

    private static void write(Origin origin, ByteWriter out) {
        out.putVarint(origin.shard()).putVarint(origin.sequence()).putLong(origin.timeMs());
    }

    private static Origin readOrigin(ByteReader in) {
        return new Origin(in.getVarintAsInt(), in.getVarint(), in.getLong());
    }

    private static AlertDraft readHead(ByteReader in) {
        return new AlertDraft(
                in.getVarint(), oneOf(Cause.values(), in), oneOf(Priority.values(), in), in.getLong(), readOrigin(in));
    }

    private static void writeState(Alert alert, ByteWriter out) {
        out.putVarint(alert.version()).putVarint(alert.escalatedIn());
        out.putByte(alert.emergency().ordinal()).putVarint(alert.track());
        out.putByte(alert.isActive() ? 1 : 0).putByte(alert.isStale() ? 1 : 0).putByte(alert.isLost() ? 1 : 0);
        out.putVarint(alert.count()).putVarint(alert.into());
    }

    private static void readState(AlertDraft alert, ByteReader in) {
        alert.version = in.getVarint();
        alert.escalatedIn = in.getVarint();
        alert.emergency = oneOf(Emergency.values(), in);
        alert.track = in.getVarint();
        alert.isActive = in.getByte() != 0;
        alert.isStale = in.getByte() != 0;
        alert.isLost = in.getByte() != 0;
        alert.count = in.getVarint();
        alert.into = in.getVarint();
    }

    private static void putMark(ByteWriter out, int tag, @Nullable Mark mark) {
        if (mark != null) {
            out.putSection(tag, body -> body.putString(mark.by()).putLong(mark.timeMs()));
        }
    }

    private static @Nullable Mark mark(ByteReader in) {
        return in.remaining() == 0 ? null : new Mark(in.getString(), in.getLong());
    }
}
