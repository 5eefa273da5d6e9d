package harborwatch.cli.cluster;

import harborwatch.model.JsonBytes;
import harborwatch.model.Names;
import harborwatch.model.ObservationJson;
import harborwatch.model.ObservationLines;
import harborwatch.model.Observations;
import harborwatch.model.UnknownKeys;
import harborwatch.model.UpdateFrame;
import harborwatch.model.UpdateJson;
import harborwatch.stream.commit.Commit;
import java.io.ByteArrayOutputStream;

/** What a {@link Rehearsal}'s data would go through on its way into a node, and out to clients. */
final class RehearsedWires implements ObservationLines.Listener {
    private final JsonBytes json = new JsonBytes();

    Observations throughJson(Observations packet) {
        var out = new ByteArrayOutputStream();
        ObservationJson.write(packet, out);
        var parsed = new Observations();
        new ObservationLines(parsed, this, new UnknownKeys()).readAll(out.toByteArray());
        return parsed;
    }

    void publish(Commit commit) {
        UpdateJson.writeLines(json, commit.tracks(), commit.lineage(), commit.shard(), commit.epoch(), Names.NONE);
        var _ = json.take();
        var _ = new UpdateFrame.Updates(commit.shard(), commit.epoch(), commit.tracks(), commit.lineage())
                .toBytes(UpdateFrame.COMPACT);
    }

    @Override
    public void onObservation(int line) {}

    @Override
    public void onInvalid(int line, String sensor, String detail) {
        throw new IllegalStateException("the simulator's line " + line + " is invalid: " + detail);
    }
}
