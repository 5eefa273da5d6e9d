package harborwatch.feeds.ais;

import harborwatch.feeds.decode.Calls;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Decoding.Sensor;
import harborwatch.feeds.decode.Sighting;
import harborwatch.feeds.decode.Signals;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Transponders;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The distress that ships signal apart from their positions: in a safety text, or in a selective call (DSC). */
final class ShipSignals {
    private static final Skip OTHER_TEXT = Skip.noPosition("a safety text that is not its sender's distress");
    private static final Skip NOWHERE = Skip.damaged("a distress call that gives neither a ship nor a position");
    private static final Skip ANSWER = Skip.noPosition("the acknowledgement of an alert that has been cancelled");

    /** The most that AIS can send. */
    private static final int LONGEST_TEXT = 161;

    private final Decoding out;
    private final Signals signals;
    private @Nullable SelectiveCall lastCall;
    private long lastCallSeq = -1;
    private long lastCallMs;

    ShipSignals(Decoding out) {
        this.out = out;
        signals = out.signals();
    }

    void onText(Sensor sensor, int mmsi, String text, long timeMs, Supplier<String> place) {
        SafetyText meaning = SafetyText.read(text);
        Emergency emergency = meaning.signal();
        if (emergency == null) {
            out.skip(OTHER_TEXT, place);
        } else {
            note(mmsi, emergency, timeMs, null);
            String identity = AisValues.identity(mmsi);
            // The bare word, and a beacon's fixed ones, add nothing to the call.
            if (mmsi == 0
                    || text.strip().equals("MAYDAY")
                    || emergency == Emergency.NONE
                    || Emergency.ofBeacon(Identity.keyOf(identity)) != Emergency.NONE) {
                reportUnplaced(sensor, mmsi, emergency, timeMs, place);
            } else {
                signals.report(sensor, identity, emergency, Decoding.printable(text, LONGEST_TEXT), timeMs, place);
            }
        }
        // A call that names no ship has no place either, so its words are all that there is.
        if (meaning.needsJudging() || (mmsi == 0 && emergency != null && emergency != Emergency.NONE)) {
            signals.mention(sensor, AisValues.identity(mmsi), text.strip(), timeMs);
        }
    }

    /** It is all that is heard of a boat without AIS. An exact call follows its own rough form. */
    void onCall(SelectiveCall call, long timeMs, Supplier<String> place) {
        Sensor sensor = out.sensor("ais", "dsc");
        String identity = AisValues.identity(call.mmsi());
        Sighting stated = Sighting.stated(identity, timeMs, call.lat(), call.lon(), call.errorM(timeMs));
        if (call.isAnswer() && call.emergency() != Emergency.NONE && signals.isCancelled(identity, timeMs, stated)) {
            out.skip(ANSWER, place);
            return;
        }
        note(call.mmsi(), call.emergency(), timeMs, stated);
        boolean cancels = call.emergency() == Emergency.NONE;
        if (cancels && stated == null && call.mmsi() != 0) {
            signals.cancelUnplaced(sensor, identity, timeMs, place);
            return;
        }
        if (Double.isNaN(call.lat()) || (cancels && stated != null && signals.isFromLastSeen(identity, stated))) {
            reportUnplaced(sensor, call.mmsi(), call.emergency(), timeMs, place);
            return;
        }
        // Another link may have brought another ship's alert in between.
        boolean followsItsRoughForm = lastCall != null && lastCall.isRoughFormOf(call);
        boolean isSecond = call.isExact() && !(followsItsRoughForm && out.withdraw(sensor, lastCallSeq));
        long saidMs = signals.saidMs(identity, timeMs);
        // Under the same time, it would pass for a second reception of the rough one.
        lastCallMs = isSecond ? Math.max(saidMs, lastCallMs + 1) : saidMs;
        int row = out.begin(sensor, lastCallMs, call.lat(), call.lon(), Kind.VESSEL, place);
        if (row < 0) {
            // A radio without a fix may send zeros.
            reportUnplaced(sensor, call.mmsi(), call.emergency(), timeMs, place);
            return;
        }
        Observations batch = out.batch();
        lastCall = call;
        lastCallSeq = batch.seq[row];
        AisValues.setIdentity(batch, row, call.mmsi());
        batch.errM[row] = call.errorM(timeMs);
        Emergency named = Transponders.either(Emergency.ofBeacon(batch.identity[row]), call.emergency());
        batch.condition[row] = cancels ? Signals.CANCELLED : Condition.with(Condition.NONE, named);
        batch.setSignalTime(row, saidMs);
        out.commit(place);
    }

    /** Many ships share the MMSI 0, so it stands for none of them. */
    private void note(int mmsi, Emergency emergency, long timeMs, @Nullable Sighting stated) {
        if (mmsi != 0 && emergency == Emergency.NONE) {
            signals.close(AisValues.identity(mmsi), timeMs, stated);
        } else if (mmsi != 0) {
            signals.open(AisValues.identity(mmsi), emergency, timeMs, timeMs + Calls.LIFE_MS, stated);
        }
    }

    private void reportUnplaced(Sensor sensor, int mmsi, Emergency emergency, long timeMs, Supplier<String> place) {
        if (mmsi == 0) {
            out.skip(NOWHERE, place);
        } else {
            signals.report(sensor, AisValues.identity(mmsi), emergency, timeMs, place);
        }
    }
}
