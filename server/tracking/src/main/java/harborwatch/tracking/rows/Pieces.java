package harborwatch.tracking.rows;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Sections;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Acquaintance;
import harborwatch.tracking.track.Rounds;
import harborwatch.tracking.track.Sight;
import harborwatch.tracking.track.StatePiece;
import harborwatch.tracking.track.Track;
import harborwatch.tracking.track.TrailPace;
import harborwatch.tracking.track.Wake;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link StatePiece}s of a row's tracker state or of its notes, as {@link Sections}. A tag is stored, so it is never used for anything
 * else. A piece that the release before can do without takes an optional tag.
 */
final class Pieces {
    private record Tagged(int tag, StatePiece piece) {}

    private final List<Tagged> pieces = new ArrayList<>();
    private long knownTags;

    /** What changes with most updates. It follows the part that {@link RowCodec} writes. */
    static Pieces ofTrackerState(Tracks tracks) {
        return new Pieces()
                .with(9, new TrailPace.TrackerState())
                .with(10, new Standing(tracks.clock))
                .with(11, tracks.detections)
                .with(29, new HullState())
                .with(30, new Sight.TrackerState())
                .with(70, new HeightState())
                .with(71, new MaskState());
    }

    /** What seldom changes, and is written only then. Tag 82 has been used. */
    static Pieces ofNotes(Tracks tracks) {
        return new Pieces()
                .with(1, new AlarmNotes())
                .with(2, new RemovalNotes())
                .with(30, new TransponderNotes())
                .with(50, new Wake.Notes())
                .with(80, new SplitNotes())
                .with(81, new RelayNotes(tracks.relays.nameless))
                .with(85, new Rounds.Notes())
                .with(90, new Acquaintance.Notes());
    }

    private Pieces with(int tag, StatePiece piece) {
        pieces.add(new Tagged(tag, piece));
        knownTags |= tag < Sections.FIRST_OPTIONAL ? 1L << tag : 0;
        return this;
    }

    void write(Track track, ByteWriter out) {
        for (int i = 0; i < pieces.size(); i++) {
            int begun = out.beginSection(pieces.get(i).tag());
            pieces.get(i).piece().write(track, out);
            out.endTaggedSection(begun);
        }
    }

    void read(Track track, ByteReader in) {
        Sections sections = Sections.readKnown("a track's memo", in, knownTags);
        for (int i = 0; i < pieces.size(); i++) {
            pieces.get(i).piece().read(track, sections.reader(pieces.get(i).tag()));
        }
    }
}
