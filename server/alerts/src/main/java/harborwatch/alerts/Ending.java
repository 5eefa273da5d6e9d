package harborwatch.alerts;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import harborwatch.model.Sections;
import harborwatch.model.alert.AlertCodec;
import harborwatch.model.alert.Sighting;
import harborwatch.model.alert.Signal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cancellation, or the end of an alert. Either covers the calls that its craft made before it.
 *
 * @param identity the one that it is filed under, or the key of an officer's call
 * @param sensor the one that brought the cancellation. A close has none.
 * @param saidMs its time by that sensor's clock
 * @param madeMs its time beside other sensors' calls
 * @param heardMs when it took effect, by the cluster's clock
 * @param shown null for a cancellation itself
 * @param closedKeys those of the calls that a closed alert had
 */
record Ending(
        long identity,
        Sighting craft,
        String sensor,
        long saidMs,
        long madeMs,
        long heardMs,
        @Nullable Shown shown,
        List<Long> closedKeys) {
    /** A sender whose time is this close to the cluster's has a good clock. */
    private static final long PROMPT_MS = 2_000;

    /** A time that is ahead of its arrival by more than this is a fast clock's. */
    private static final long FAST_MS = 500;

    /** A fast clock's old cancellation seems on time only if its delay equals the clock's error. Beyond this, that is no chance. */
    private static final long PLAINLY_FAST_MS = 60_000;

    /** Two feeds that hear one message date it within this time of each other. */
    private static final long COPIES_MS = 3_000;

    private static final int HEAD = 1;
    private static final int PLACE = 2;
    private static final int SAID = Sections.FIRST_OPTIONAL;
    private static final int CRAFT = SAID + 1;
    private static final int SHOWN = SAID + 2;
    private static final int CLOSED_KEYS = SAID + 3;

    /** What an alert showed before it ended. */
    record Shown(boolean isCall, Gist gist, Witnesses witnesses) {
        void write(ByteWriter out) {
            gist.write(out.putByte(isCall ? 1 : 0));
            witnesses.write(out);
        }
    }

    /** When a cancellation was made, beside a case's last call. */
    enum Order {
        BEFORE,
        UNKNOWN,
        AFTER
    }

    static Ending of(Signal cancellation, Sighting sender, long nowMs) {
        return new Ending(
                cancellation.identityKey(),
                sender,
                cancellation.sensor(),
                cancellation.saidMs(),
                cancellation.madeMs(),
                nowMs,
                null,
                List.of());
    }

    /** The only kind that releases before 0.13.0 know. They must not take another for it. */
    boolean isNamedCancellation() {
        return shown == null && identity != Identity.NONE;
    }

    /** Its sensor's clock and the cluster's must agree. Of a call and a cancellation of one moment, the call counts. */
    Order orderTo(Case called) {
        if (madeMs <= called.saidMs) {
            return Order.BEFORE;
        }
        boolean wasCorrected =
                isOnTime(saidMs, heardMs) && called.witnesses.haveOneFrom(sensor, saidMs + PLAINLY_FAST_MS);
        return wasCorrected || !called.witnesses.haveOneFrom(sensor, saidMs) ? Order.AFTER : Order.UNKNOWN;
    }

    /** For one that is before a case's last call: whether it follows the first, so that the last is a new one. */
    boolean wasOvertakenIn(Case called) {
        return madeMs > called.alert.calledMs;
    }

    /** Whether it is the close of an alert that had every call of that case. */
    boolean closesEveryCallOf(Case called) {
        return shown != null
                && (called.isOfficers() || called.made.hasSensors())
                && closedKeys.containsAll(called.made.keys())
                && shown.gist.includesAll(called.gist);
    }

    /** Whether it is a close that never had this nameless call, which may so be another casualty's. */
    boolean isOnlyNear(Signal call) {
        return call.identity() == null
                && !closedKeys.isEmpty()
                && !closedKeys.contains(call.key())
                && call.place() != null
                && craft.place() != null
                && call.place().metresTo(craft.place()) > Trace.ONE_PLACE_M;
    }

    /** By its sensor's clock, however wrong, unless that has been put right since. */
    boolean followsOwnCallsIn(Case called) {
        boolean wasCorrected = !isOnTime(saidMs, madeMs)
                && heardMs < called.saidMs
                && !called.witnesses.haveOneFrom(sensor, called.saidMs + FAST_MS);
        return !wasCorrected && !called.witnesses.haveOneFrom(sensor, saidMs);
    }

    private static boolean isOnTime(long saidMs, long arrivalMs) {
        return saidMs <= arrivalMs + FAST_MS && arrivalMs < saidMs + PROMPT_MS;
    }

    /** Whether a signal of its craft is dated before it. A close covers only what its officer could see. */
    boolean covers(Signal call, long nowMs) {
        if (shown != null && !shown.isCall && call.type() == Signal.Type.CALL) {
            return false;
        }
        long untilMs = call.sensor().equals(sensor) ? saidMs : madeMs;
        if (shown != null && sensor.isEmpty()) {
            if (!hasShown(call)) {
                return false;
            }
            untilMs = Math.clamp(heardMs, madeMs, madeMs + COPIES_MS);
        }
        // One that a wrong clock has dated would hide every call until then. If the call is ahead too, it is the
        // cluster's clock that is slow.
        return (call.saidMs() < untilMs && (!Case.isAhead(untilMs, nowMs) || call.saidMs() > nowMs + PROMPT_MS))
                || (shown != null && shown.witnesses.haveBrought(call, nowMs));
    }

    boolean hasShown(Signal call) {
        return shown != null && shown.gist.includes(call);
    }

    /** False if a signal that it covers may be a new one, from a clock that is slow or has been put back. */
    boolean isSurelyAfter(Signal call, long nowMs) {
        // One sensor's words are in the order of its own clock, unless that is fast and may have been put back.
        boolean isByOneGoodClock = call.sensor().equals(sensor) && saidMs <= madeMs + FAST_MS && call.saidMs() < saidMs;
        if (!isByOneGoodClock && call.madeMs() > (sensor.isEmpty() ? heardMs : madeMs)) {
            return shown != null && shown.witnesses.mayHaveBrought(call);
        }
        if (call.sensor().equals(sensor) || nowMs < call.saidMs() + PROMPT_MS) {
            return true;
        }
        // A stated age may come from that slow clock too, so it is trusted only for a call that will still sound.
        return shown == null
                ? call.latestMs() < Math.max(madeMs, call.saidMs() + PROMPT_MS)
                : shown.witnesses.haveBrought(call, nowMs)
                        || shown.witnesses.latestMs(call, nowMs) < Math.max(heardMs, call.saidMs() + PROMPT_MS);
    }

    /** Whether both come of one cancellation, or of two that one sensor dated alike. */
    boolean isDatedAs(Ending other) {
        return saidMs == other.saidMs && sensor.equals(other.sensor);
    }

    boolean repeats(Ending other) {
        boolean isOneCraft =
                craft.place() == null || other.craft.place() == null || craft.match(other.craft) == Sighting.Match.SAME;
        return isDatedAs(other)
                && isOneCraft
                && closedKeys.equals(other.closedKeys)
                && Arrays.equals(shownBytes(), other.shownBytes());
    }

    private byte[] shownBytes() {
        return shown == null ? new byte[0] : ByteWriter.bytesOf(shown::write);
    }

    void write(ByteWriter out) {
        var sections = new ByteWriter();
        sections.putSection(HEAD, head -> {
            head.putLong(identity).putString(sensor).putLong(madeMs).putLong(heardMs);
            // The last byte tells 0.12.0 that the time is exact.
            head.putVarint(craft.track()).putFloat(craft.speedMps()).putByte(1);
        });
        AlertCodec.putPlace(sections, PLACE, craft.place());
        sections.putSection(SAID, body -> body.putLong(saidMs));
        sections.putSection(CRAFT, craft::write);
        if (shown != null) {
            sections.putSection(SHOWN, shown::write);
        }
        if (!closedKeys.isEmpty()) {
            sections.putSection(CLOSED_KEYS, body -> closedKeys.forEach(body::putLong));
        }
        out.putBlob(sections.toBytes());
    }

    static Ending read(ByteReader in) {
        Sections sections = Sections.read("a cancellation", new ByteReader(in.getBlob()), PLACE);
        ByteReader head = sections.reader(HEAD);
        long identity = head.getLong();
        String sensor = head.getString();
        long madeMs = head.getLong();
        long heardMs = head.getLong();
        Sighting craft = sections.has(CRAFT)
                ? Sighting.read(sections.reader(CRAFT))
                : new Sighting(
                        identity, head.getVarint(), AlertCodec.place(sections, PLACE), heardMs, head.getFloat(), false);
        long saidMs = sections.has(SAID) ? sections.reader(SAID).getLong() : madeMs;
        var closedKeys = new ArrayList<Long>();
        for (ByteReader keys = sections.reader(CLOSED_KEYS); keys.remaining() > 0; ) {
            closedKeys.add(keys.getLong());
        }
        return new Ending(
                identity,
                craft,
                sensor,
                saidMs,
                madeMs,
                heardMs,
                sections.has(SHOWN) ? readShown(sections.reader(SHOWN)) : null,
                closedKeys);
    }

    /** Takes the rest of the input. */
    static List<Ending> readAll(ByteReader in) {
        var all = new ArrayList<Ending>();
        while (in.remaining() > 0) {
            all.add(read(in));
        }
        return all;
    }

    private static Shown readShown(ByteReader in) {
        var shown = new Shown(in.getByte() != 0, new Gist(), new Witnesses());
        shown.gist.read(in);
        shown.witnesses.read(in);
        return shown;
    }
}
