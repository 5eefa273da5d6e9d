package harborwatch.model;

import java.io.OutputStream;
import java.util.function.IntToLongFunction;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.StreamWriteFeature;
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
            .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET, StreamWriteFeature.FLUSH_PASSED_TO_STREAM)
            .rootValueSeparator("")
            .build();

    private ObservationJson() {}

    /** Writes each row as a line. Neither flushes nor closes the stream. */
    public static void write(Observations batch, OutputStream stream) {
        write(batch, _ -> TrackedObservations.NO_TRACK, stream);
    }

    /** The same, with {@code track} added to each that has one. */
    public static void write(TrackedObservations batch, OutputStream stream) {
        write(batch.rows(), batch::track, stream);
    }

    private static void write(Observations batch, IntToLongFunction tracks, OutputStream stream) {
        try (JsonGenerator out = JSON.createGenerator(ObjectWriteContext.empty(), stream)) {
            for (int row = 0; row < batch.size(); row++) {
                out.writeStartObject();
                writeFields(out, batch, row);
                if (tracks.applyAsLong(row) != TrackedObservations.NO_TRACK) {
                    out.writeStringProperty("track", TrackRows.idText(tracks.applyAsLong(row)));
                }
                out.writeEndObject();
                out.writeRaw('\n');
            }
        }
    }

    private static void writeFields(JsonGenerator out, Observations batch, int row) {
        out.writeName(ObservationField.SENSOR.key).writeString(batch.sensor[row]);
        out.writeName(ObservationField.SEQ.key).writeNumber(batch.seq[row]);
        out.writeName(ObservationField.TIME.key).writeNumber(Aside.measuredMs(batch, row));
        out.writeName(ObservationField.LAT.key).writeNumber(Degrees.fromE7(batch.latE7[row]));
        out.writeName(ObservationField.LON.key).writeNumber(Degrees.fromE7(batch.lonE7[row]));
        writeIfPresent(out, ObservationField.ERR_M, batch.errM[row]);
        if (Aside.isBearing(batch, row)) {
            writeIfPresent(out, ObservationField.BEARING_DEG, Aside.bearingDeg(batch, row));
            writeIfPresent(out, ObservationField.ERR_DEG, Aside.errDeg(batch, row));
        } else {
            writeIfPresent(out, ObservationField.ERR_MINOR_M, batch.errMinorM[row]);
            writeIfPresent(out, ObservationField.ERR_AXIS_DEG, batch.errAxisDeg[row]);
        }
        writeIfPresent(out, ObservationField.ALT_M, batch.altM[row]);
        writeIfPresent(out, ObservationField.ERR_ALT_M, batch.errAltM[row]);
        writeIfPresent(out, ObservationField.SPEED_MPS, batch.speedMps[row]);
        writeIfPresent(out, ObservationField.COURSE_DEG, batch.courseDeg[row]);
        if (Aside.isLate(batch, row)) {
            out.writeNumberProperty("received", batch.time[row]);
        } else if (batch.scan[row] != Observations.NO_SCAN) {
            out.writeName(ObservationField.SCAN.key).writeNumber(batch.scan[row]);
        }
        if (Aside.kindOf(batch, row) != Kind.UNKNOWN) {
            out.writeName(ObservationField.KIND.key)
                    .writeString(Aside.kindOf(batch, row).label());
        }
        String identity = Identity.text(batch.identity[row], batch.identityText[row]);
        if (identity != null) {
            out.writeName(ObservationField.IDENTITY.key).writeString(identity);
        }
        writeCondition(out, batch.condition[row]);
        if (batch.hasSignalAge(row)) {
            out.writeName(ObservationField.SIGNAL_AGE_MS.key).writeNumber(batch.signalAgeMs[row]);
        }
        int outline = batch.outline[row];
        if (outline != Outline.NONE) {
            out.writeName(ObservationField.TO_BOW_M.key).writeNumber(Outline.toBowM(outline));
            out.writeName(ObservationField.TO_STERN_M.key).writeNumber(Outline.toSternM(outline));
            out.writeName(ObservationField.TO_PORT_M.key).writeNumber(Outline.toPortM(outline));
            out.writeName(ObservationField.TO_STARBOARD_M.key).writeNumber(Outline.toStarboardM(outline));
        }
    }

    private static void writeCondition(JsonGenerator out, char condition) {
        if (Condition.headingDeg(condition) >= 0) {
            out.writeName(ObservationField.HEADING_DEG.key).writeNumber(Condition.headingDeg(condition));
        }
        if (Condition.navStatus(condition) != NavStatus.UNKNOWN) {
            out.writeName(ObservationField.NAV_STATUS.key)
                    .writeString(Condition.navStatus(condition).label());
        }
        if (Condition.emergency(condition) != Emergency.NONE) {
            out.writeName(ObservationField.EMERGENCY.key)
                    .writeString(Condition.emergency(condition).label());
        }
    }

    private static void writeIfPresent(JsonGenerator out, ObservationField field, float value) {
        if (!Float.isNaN(value)) {
            out.writeName(field.key).writeNumber(value);
        }
    }
}
