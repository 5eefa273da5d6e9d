package harborwatch.model;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.IntToLongFunction;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.core.util.JsonRecyclerPools;

/** Writes observations as lines of JSON, which {@link ObservationReader} reads. */
public final class ObservationJson {
    static final JsonFactory JSON = JsonFactory.builder()
            // Each line has a parser of its own, and the default pool is shared between threads.
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
            // Python writes NaN. It is read so that the refusal can name the field.
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
            .build();

    private static final JsonBytes.Words TRACK = JsonBytes.Words.of(",\"track\":");
    private static final JsonBytes.Words RECEIVED = JsonBytes.Words.of(",\"received\":");
    private static final int USUAL_LINE_BYTES = 220;
    private static final int ROWS_AT_ONCE = 512;

    private ObservationJson() {}

    /** Writes each row as a line. Neither flushes nor closes the stream. */
    public static void write(Observations batch, OutputStream stream) {
        write(batch, _ -> TrackedObservations.NO_TRACK, stream);
    }

    /** The same, with {@code track} added to each that has one. */
    public static void write(TrackedObservations batch, OutputStream stream) {
        write(batch.rows(), batch::track, stream);
    }

    /** The lines of the rows {@code [from, to)}, with their tracks. */
    public static JsonBytes lines(TrackedObservations batch, int from, int to) {
        return lines(batch.rows(), batch::track, from, to);
    }

    private static void write(Observations batch, IntToLongFunction tracks, OutputStream stream) {
        try {
            for (int from = 0; from < batch.size(); from += ROWS_AT_ONCE) {
                stream.write(lines(batch, tracks, from, Math.min(batch.size(), from + ROWS_AT_ONCE))
                        .take());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static JsonBytes lines(Observations batch, IntToLongFunction tracks, int from, int to) {
        var out = new JsonBytes().reserve(USUAL_LINE_BYTES * (to - from));
        for (int row = from; row < to; row++) {
            writeFields(out, batch, row);
            if (tracks.applyAsLong(row) != TrackedObservations.NO_TRACK) {
                out.put(TRACK).putId(tracks.applyAsLong(row));
            }
            out.put('}').put('\n');
        }
        return out;
    }

    private static void writeFields(JsonBytes out, Observations batch, int row) {
        out.put(ObservationField.SENSOR.key).putString(batch.sensor[row]);
        out.put(ObservationField.SEQ.key).putNumber(batch.seq[row]);
        out.put(ObservationField.TIME.key).putNumber(UntrackedReport.measuredMs(batch, row));
        out.put(ObservationField.LAT.key).putDegrees(batch.latE7[row]);
        out.put(ObservationField.LON.key).putDegrees(batch.lonE7[row]);
        writeIfPresent(out, ObservationField.ERR_M, batch.errM[row]);
        if (UntrackedReport.isBearing(batch, row)) {
            writeIfPresent(out, ObservationField.BEARING_DEG, UntrackedReport.bearingDeg(batch, row));
            writeIfPresent(out, ObservationField.ERR_DEG, UntrackedReport.errDeg(batch, row));
        } else {
            writeIfPresent(out, ObservationField.ERR_MINOR_M, batch.errMinorM[row]);
            writeIfPresent(out, ObservationField.ERR_AXIS_DEG, batch.errAxisDeg[row]);
        }
        writeIfPresent(out, ObservationField.ALT_M, batch.altM[row]);
        writeIfPresent(out, ObservationField.ERR_ALT_M, batch.errAltM[row]);
        writeIfPresent(out, ObservationField.SPEED_MPS, batch.speedMps[row]);
        writeIfPresent(out, ObservationField.COURSE_DEG, batch.courseDeg[row]);
        if (UntrackedReport.isLate(batch, row)) {
            out.put(RECEIVED).putNumber(batch.time[row]);
        } else if (batch.scan[row] != Observations.NO_SCAN) {
            out.put(ObservationField.SCAN.key).putNumber(batch.scan[row]);
        }
        if (UntrackedReport.kindOf(batch, row) != Kind.UNKNOWN) {
            out.put(ObservationField.KIND.key)
                    .putString(UntrackedReport.kindOf(batch, row).label());
        }
        String identity = Identity.text(batch.identity[row], batch.identityText[row]);
        if (identity != null) {
            out.put(ObservationField.IDENTITY.key).putString(identity);
        }
        writeCondition(out, batch.condition[row]);
        if (batch.hasSignalAge(row)) {
            out.put(ObservationField.SIGNAL_AGE_MS.key).putNumber(batch.signalAgeMs[row]);
        }
        int outline = batch.outline[row];
        if (outline != Outline.NONE) {
            out.put(ObservationField.TO_BOW_M.key).putNumber(Outline.toBowM(outline));
            out.put(ObservationField.TO_STERN_M.key).putNumber(Outline.toSternM(outline));
            out.put(ObservationField.TO_PORT_M.key).putNumber(Outline.toPortM(outline));
            out.put(ObservationField.TO_STARBOARD_M.key).putNumber(Outline.toStarboardM(outline));
        }
    }

    private static void writeCondition(JsonBytes out, char condition) {
        if (Condition.headingDeg(condition) >= 0) {
            out.put(ObservationField.HEADING_DEG.key).putNumber(Condition.headingDeg(condition));
        }
        if (Condition.navStatus(condition) != NavStatus.UNKNOWN) {
            out.put(ObservationField.NAV_STATUS.key)
                    .putString(Condition.navStatus(condition).label());
        }
        if (Condition.emergency(condition) != Emergency.NONE) {
            out.put(ObservationField.EMERGENCY.key)
                    .putString(Condition.emergency(condition).label());
        }
    }

    private static void writeIfPresent(JsonBytes out, ObservationField field, float value) {
        if (!Float.isNaN(value)) {
            out.put(field.key).putFloat(value);
        }
    }
}
