package harborwatch.cli.cluster;

import harborwatch.model.ObservationJson;
import harborwatch.model.ObservationLines;
import harborwatch.model.Observations;
import harborwatch.model.UnknownKeys;
import java.io.ByteArrayOutputStream;

/** What a {@link Rehearsal}'s data would go through on its way into a node. */
final class RehearsedWires implements ObservationLines.Listener {
    Observations throughJson(Observations packet) {
        var out = new ByteArrayOutputStream();
        ObservationJson.write(packet, out);
        var parsed = new Observations();
        new ObservationLines(parsed, this, new UnknownKeys()).readAll(out.toByteArray());
        return parsed;
    }

    @Override
    public void onObservation(int line) {}

    @Override
    public void onInvalid(int line, String sensor, String detail) {
        throw new IllegalStateException("the simulator's line " + line + " is invalid: " + detail);
    }
}
