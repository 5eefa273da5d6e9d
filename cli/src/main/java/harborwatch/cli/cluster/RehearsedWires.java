package harborwatch.cli.cluster;

import harborwatch.model.JsonBytes;
import harborwatch.model.Names;
import harborwatch.model.ObservationJson;
import harborwatch.model.ObservationLines;
import harborwatch.model.Observations;
import harborwatch.model.UpdateFrame;
import harborwatch.model.UpdateJson;
import harborwatch.stream.commit.Commit;
import java.io.ByteArrayOutputStream;

/** What a {@link Rehearsal}'s data would go through on its way into a node, and out to clients. */
final class RehearsedWires implements ObservationLines.Listener {
    // The compiler goes by calls, so small pieces get more done for the same work.
    private static final int PIECE_BYTES = 4 << 10;

    private final JsonBytes json = new JsonBytes();

    Observations throughJson(Observations packet) {
        var out = new ByteArrayOutputStream();
        ObservationJson.write(packet, out);
        byte[] body = out.toByteArray();
        var parsed = new Observations();
        var lines = new ObservationLines(parsed, this);
        for (int from = 0; from < body.length; from += PIECE_BYTES) {
            lines.feed(body, from, Math.min(body.length, from + PIECE_BYTES));
        }
        lines.finish();
        return parsed;
    }

    void publish(Commit commit) {
        UpdateJson.writeLines(json, commit.tracks(), commit.lineage(), commit.shard(), commit.epoch(), Names.NONE);
        var _ = json.take();
        var _ = new UpdateFrame.Updates(commit.shard(), commit.epoch(), commit.tracks(), commit.lineage())
                .toBytes(UpdateFrame.COMPACT);
    }

    @Override
    public void onObservation(long line) {}

    @Override
    public void onInvalid(long line, String detail) {
        throw new IllegalStateException("the simulator's line " + line + " is invalid: " + detail);
    }
}
