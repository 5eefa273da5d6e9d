package harborwatch.peer.streams;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.ObservationCodec;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.tracking.Handoff;

/** The value of a record that a task reads. Each holds many rows, because Kafka's cost is mostly per record. */
public sealed interface Input {
    int VERSION = 1;

    record Reports(Observations rows) implements Input {
        private static final int TAG = 1;
    }

    record Transfer(int from, Handoff handoff) implements Input {
        private static final int TAG = 2;
    }

    record Ghosts(int from, byte[] ghosts) implements Input {
        private static final int TAG = 3;
    }

    default byte[] toBytes(ByteWriter scratch) {
        scratch.clear();
        ByteWriter out = scratch.putByte(VERSION);
        switch (this) {
            case Reports(Observations rows) -> ObservationCodec.write(out.putByte(Reports.TAG), rows);
            case Transfer(int from, Handoff handoff) -> {
                handoff.tracks().writeWhole(out.putByte(Transfer.TAG).putVarint(from));
                out.putBlob(handoff.detail());
            }
            case Ghosts(int from, byte[] ghosts) ->
                out.putByte(Ghosts.TAG).putVarint(from).putBlob(ghosts);
        }
        return out.toBytes();
    }

    static Input of(byte[] bytes) {
        var in = new ByteReader(bytes).expectVersion("an input record", VERSION);
        return switch (in.getByte()) {
            case Reports.TAG -> new Reports(ObservationCodec.read(in));
            case Transfer.TAG -> new Transfer(in.getVarintAsInt(), new Handoff(TrackRows.readWhole(in), in.getBlob()));
            default -> new Ghosts(in.getVarintAsInt(), in.getBlob());
        };
    }
}
