package harborwatch.peer.streams;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.ObservationCodec;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.tracking.Parcel;

/** The value of a record that a task reads. Each holds many rows, because Kafka's cost is mostly per record. */
public sealed interface Input {
    int VERSION = 1;

    record Reports(Observations rows) implements Input {
        private static final int TAG = 1;
    }

    record Handoff(int from, Parcel parcel) implements Input {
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
            case Handoff(int from, Parcel parcel) -> {
                parcel.tracks().writeWhole(out.putByte(Handoff.TAG).putVarint(from));
                out.putBlob(parcel.detail());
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
            case Handoff.TAG -> new Handoff(in.getVarintAsInt(), new Parcel(TrackRows.readWhole(in), in.getBlob()));
            default -> new Ghosts(in.getVarintAsInt(), in.getBlob());
        };
    }
}
