package harborwatch.feeds.decode;

import harborwatch.model.Degrees;
import harborwatch.model.FormatException;
import harborwatch.model.Hull;
import harborwatch.model.Kind;
import harborwatch.model.Name;
import harborwatch.model.ObservationRules;
import harborwatch.model.Observations;
import harborwatch.model.UntrackedReport;
import harborwatch.model.Voyage;
import harborwatch.model.alert.Signal;
import java.io.IOException;
import java.time.LocalDate;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the decoders of one input share: its options, its clock and the way out. Single-threaded. */
public final class Decoding {
    public static final long NO_TIME = Long.MIN_VALUE;

    private static final int BATCH_ROWS = 2048;
    private static final int MAX_SENSORS = 4096;
    private static final int MAX_SOURCE_LENGTH = 48;
    private static final Skip OFF_EARTH = Skip.damaged("the position is not on Earth");
    private static final Skip NO_FIX = Skip.noPosition("no position fix (0, 0)");
    private static final Skip INVALID = Skip.damaged("a value is out of range");

    /** Numbers its reports from 0. */
    public static final class Sensor {
        private final String name;
        private long nextSeq;

        private Sensor(String name) {
            this.name = name;
        }

        public String name() {
            return name;
        }
    }

    /** Waits a moment for more of a live stream. */
    public interface Pause {
        boolean passesInSilence() throws IOException;
    }

    /** Holds messages beyond a burst, for as long as they keep coming. */
    public interface Holder {
        /** How long the whole input is silent for each rest. */
        int REST_MS = 300;

        /** True if it holds nothing any more, as it must after a few seconds of rests. */
        boolean release(boolean inputRests);
    }

    private final DecodeOptions options;
    private final LocalDate assumedDate;
    private final Sink sink;
    private final Shared shared;
    private final String input;
    private final Calls calls;
    private final Signals signals;
    private final Observations batch = new Observations();
    private final Map<String, Sensor> sensors = new HashMap<>();
    private final Set<String> assumptions = Collections.newSetFromMap(new Recent<>(10_000));
    private final Set<Holder> holders = new LinkedHashSet<>();
    private long arrivalMs = NO_TIME;
    private Sender sender = new Sender();
    private volatile boolean isDisconnected;
    private String link = "";
    private Pause pause = () -> false;

    /** {@code assumedDate} is the best guess at the day of a recording that has no dates. */
    public Decoding(DecodeOptions options, LocalDate assumedDate, Sink sink) {
        this(options, assumedDate, new Shared(), "", sink);
    }

    /** For one connection of one of several inputs. */
    public Decoding(DecodeOptions options, LocalDate assumedDate, Shared shared, String input, Sink sink) {
        this.shared = shared;
        this.input = input;
        calls = shared.get(Calls.class, Calls::new);
        signals = new Signals(this, calls);
        this.options = options;
        this.assumedDate = assumedDate;
        this.sink = sink;
    }

    public DecodeOptions options() {
        return options;
    }

    public Shared shared() {
        return shared;
    }

    /** The socket as the user named it; empty for a file. */
    public String input() {
        return input;
    }

    public void disconnect() {
        isDisconnected = true;
    }

    /** Any thread may ask. */
    public boolean isDisconnected() {
        return isDisconnected;
    }

    public Signals signals() {
        return signals;
    }

    /** When the bytes now being read arrived, live or in a capture; otherwise {@link #NO_TIME}. */
    public long arrivalMs() {
        return arrivalMs;
    }

    /** Of a link as {@link #link} gives it. */
    public static String hostOf(String link) {
        return link.substring(0, Math.max(0, link.lastIndexOf(':')));
    }

    public void setArrival(long timeMs) {
        arrivalMs = timeMs;
    }

    public void setPause(Pause ofStream) {
        pause = ofStream;
    }

    /** True if the input is a live stream, and nothing more comes for a moment. */
    public boolean fallsQuiet() throws IOException {
        return pause.passesInSilence();
    }

    /** That of the message now being read. */
    public Sender sender() {
        return sender;
    }

    public void setSender(Sender next) {
        sender = next;
    }

    /** The message now being read names its source, as behind a multiplexer, or else {@code source} is empty. */
    public void onSource(String source) {
        sink.onSource(source);
    }

    public void hold(Holder holder) {
        holders.add(holder);
    }

    public boolean isHolding() {
        return !holders.isEmpty();
    }

    public void release(boolean inputRests) {
        holders.removeIf(holder -> holder.release(inputRests));
        flush();
    }

    /** Who sent the bytes now being read, as in "10.0.0.7:14550"; empty for a file. */
    public String link() {
        return link;
    }

    public void setLink(String next) {
        link = next;
    }

    /** The midnight before a recording that has no dates. {@code lack} tells the user why it is needed. */
    public long firstMidnightMs(String lack) {
        if (options.date() == null) {
            assume(lack + ", so it is taken to begin on " + assumedDate + "; give --date to change that");
        }
        return Objects.requireNonNullElse(options.date(), assumedDate).toEpochDay() * Units.DAY;
    }

    public void assume(String message) {
        if (assumptions.add(message)) {
            sink.onAssumption(message);
        }
    }

    /** The sensor "family-source", or "family" if the source is empty or there are too many. */
    public Sensor sensor(String family, String source) {
        String base = Objects.requireNonNullElse(options.sensor(), family);
        String cleaned = printable(source, MAX_SOURCE_LENGTH);
        String name = cleaned == null ? base : base + "-" + cleaned;
        boolean fits = sensors.size() < MAX_SENSORS || sensors.containsKey(name);
        return sensors.computeIfAbsent(fits ? name : base, Sensor::new);
    }

    /** Where {@link #begin} puts its rows. */
    public Observations batch() {
        return batch;
    }

    /**
     * Starts an observation. The caller sets its optional fields in {@link #batch}, then calls {@link #commit}.
     *
     * @return its row, or -1 if it was skipped because the position is none
     */
    public int begin(Sensor sensor, long timeMs, double lat, double lon, Kind kind, Supplier<String> place) {
        if (!isPlace(lat, lon)) {
            skip(isOnEarth(lat, lon) ? NO_FIX : OFF_EARTH, place);
            return -1;
        }
        int row = batch.add(sensor.name, sensor.nextSeq++, timeMs, Degrees.toE7(lat), Degrees.toE7(lon));
        batch.kind[row] = kind.code();
        return row;
    }

    /** Receivers without a fix report zero, or drift about it by metres. */
    public static boolean isPlace(double lat, double lon) {
        return isOnEarth(lat, lon) && (Math.abs(lat) >= 1e-3 || Math.abs(lon) >= 1e-3);
    }

    private static boolean isOnEarth(double lat, double lon) {
        return Math.abs(lat) <= 90 && Math.abs(lon) <= 180;
    }

    /** Keeps the batch's last row if the cluster would take it, and says whether it did. */
    public boolean commit(Supplier<String> place) {
        return commit(place, true);
    }

    /** For a row that only repeats an earlier position. */
    void commitSignal(Supplier<String> place) {
        commit(place, false);
    }

    /** Takes back the last row if it has that id and has not been passed on, and says whether it did. */
    public boolean withdraw(Sensor sensor, long seq) {
        int row = batch.size() - 1;
        boolean isLast = row >= 0 && batch.seq[row] == seq && batch.sensor[row].equals(sensor.name);
        if (isLast) {
            batch.resize(row);
            sensor.nextSeq--;
        }
        return isLast;
    }

    private boolean commit(Supplier<String> place, boolean isSighting) {
        int row = batch.size() - 1;
        try {
            ObservationRules.enforce(batch, row);
        } catch (FormatException e) {
            batch.resize(row);
            skip(INVALID, () -> place.get() + " (" + e.getMessage() + ")");
            return false;
        }
        if (isSighting && !UntrackedReport.is(batch, row)) {
            calls.onPosition(batch, row, arrivalMs);
        }
        if (batch.size() >= BATCH_ROWS) {
            flush();
        }
        return true;
    }

    /** Either part may be empty. */
    public void name(String identity, String name, String callsign, long heardMs) {
        name(identity, name, callsign, Hull.UNKNOWN, Voyage.UNKNOWN, heardMs);
    }

    public void name(String identity, String name, String callsign, Hull hull, Voyage voyage, long heardMs) {
        var heard = new Name(
                identity, printable(name, Name.MAX_LENGTH), printable(callsign, Name.MAX_LENGTH), hull, voyage);
        if (heard.saysAnything()) {
            sink.onName(heard, heardMs);
        }
    }

    public void aid(Sensor sensor, long timeMs, String identity, double lat, double lon, String name) {
        if (isPlace(lat, lon)) {
            sink.onAid(new Aid(
                    sensor.name,
                    timeMs,
                    Degrees.toE7(lat),
                    Degrees.toE7(lon),
                    new Name(identity, printable(name, Name.MAX_LENGTH), null)));
        }
    }

    public boolean isLate() {
        return sink.isLate();
    }

    /** False unless there is a cluster to take it. */
    boolean call(Signal call) {
        if (sink.onCall(call)) {
            return true;
        }
        if (call.type() == Signal.Type.CALL && call.place() == null) {
            assume(call.identity() + " signals distress with no position, so it is shown only when one comes");
        } else if (call.type() == Signal.Type.MENTION) {
            assume(call.identity() + " sent a text that may tell of trouble: " + call.text());
        }
        return false;
    }

    public void skip(Skip skip, Supplier<String> place) {
        sink.onSkip(skip, place);
    }

    /** Passes on the observations so far. */
    public void flush() {
        if (batch.size() > 0) {
            sink.onObservations(batch);
            batch.clear();
        }
    }

    /** The text trimmed, cut to a length and with no control characters; null if that leaves nothing. */
    public static @Nullable String printable(String text, int maxLength) {
        var kept = new StringBuilder(Math.min(text.length(), maxLength));
        for (int i = 0; i < text.length() && i < maxLength; i++) {
            char unit = text.charAt(i);
            boolean cutPair = i == maxLength - 1 && Character.isHighSurrogate(unit);
            kept.append(Character.isISOControl(unit) || cutPair ? ' ' : unit);
        }
        String result = kept.toString().strip();
        return result.isEmpty() ? null : result;
    }
}
