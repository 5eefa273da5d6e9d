package harborwatch.tracking.rows;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Kind;
import harborwatch.tracking.evidence.NamelessRelays;
import harborwatch.tracking.track.StatePiece;
import harborwatch.tracking.track.Track;

/** Which sensor has lately repeated a nameless track's messages. Whoever gets the row has never heard those. */
public record RelayNotes(NamelessRelays relays) implements StatePiece {
    @Override
    public void write(Track track, ByteWriter out) {
        if (track.kind == Kind.VESSEL && track.transponder.relayedMs != 0) {
            out.putInt(track.transponder.relayKey).putVarint(track.transponder.relayedMs);
        }
    }

    @Override
    public void read(Track track, ByteReader in) {
        if (in.remaining() > 0) {
            track.transponder.relayKey = in.getInt();
            track.transponder.relayedMs = in.getVarint();
            relays.presume(track.transponder.relayKey, track.transponder.relayedMs);
        }
    }
}
