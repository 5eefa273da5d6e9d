package harborwatch.tracking.track;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;

/** Something of a track that outlasts a takeover and a handoff, in its row's tracker state or notes. {@code Pieces} lists them all. */
public interface StatePiece {
    /** If it writes nothing, the piece costs nothing. */
    void write(Track track, ByteWriter out);

    /** Called for every row, once its filter and identity are read. The input is empty if the row has no such piece. */
    void read(Track track, ByteReader in);
}
