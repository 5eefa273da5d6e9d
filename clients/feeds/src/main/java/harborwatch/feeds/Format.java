package harborwatch.feeds;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import harborwatch.feeds.adsb.ModeSDecoder;
import harborwatch.feeds.adsb.SbsDecoder;
import harborwatch.feeds.ais.AisCsvDecoder;
import harborwatch.feeds.ais.AisDecoder;
import harborwatch.feeds.asterix.AsterixDecoder;
import harborwatch.feeds.decode.Decoder;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.drone.CotDecoder;
import harborwatch.feeds.drone.MavlinkDecoder;
import harborwatch.feeds.drone.RemoteIdDecoder;
import harborwatch.feeds.text.ObservationDecoder;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The formats that can be read, and how each is recognised. */
public enum Format {
    AIS,
    CSV,
    ASTERIX,
    ASTERIX_FRAMED,
    SBS,
    MODE_S,
    COT,
    MAVLINK,
    REMOTE_ID,
    PCAP,
    OBSERVATIONS;

    private static final int MAX_HEADER_CHARS = 4096;
    private static final Pattern AIS_LINE = Pattern.compile("[!$]..(VD[MO],\\d,\\d,|DSC,\\d\\d,)");
    /** A radio may send only its own fixes, for days, before it has an alert. */
    private static final Pattern NMEA_LINE = Pattern.compile("\\$[A-Z]{5},[^*\\n]*\\*\\p{XDigit}{2}");

    private static final Pattern SBS_LINE = Pattern.compile("\\b(MSG|MLAT)\"?[,;\t|] ?\"?\\d\"? ?[,;\t|]");
    private static final Pattern MODE_S_LINE =
            Pattern.compile("(\\b|@\\p{XDigit}{12})(8[89a-fA-F]|9[0-7])\\p{XDigit}{26}\\b|\\*(\\p{XDigit}{14}){1,2};");
    private static final Pattern COT_LINE = Pattern.compile("<event(\\s|$)");
    private static final Pattern JSON_LINE = Pattern.compile("^[^\\w\"{]{0,8}\\{\\s*+\"");
    private static final Pattern JSON_MEMBER = Pattern.compile("\\w\"\\s*+:.*}");
    private static final Pattern OUR_FIELD = Pattern.compile("\"(sensor|seq|oldest)\"");

    public Decoder decoder(Decoding out) {
        return switch (this) {
            case AIS -> new AisDecoder(out);
            case CSV -> new AisCsvDecoder(out);
            case ASTERIX -> new AsterixDecoder(out, false);
            case ASTERIX_FRAMED -> new AsterixDecoder(out, true);
            case SBS -> new SbsDecoder(out);
            case MODE_S -> new ModeSDecoder(out);
            case COT -> new CotDecoder(out);
            case MAVLINK -> new MavlinkDecoder(out);
            case REMOTE_ID -> new RemoteIdDecoder(out);
            case PCAP -> new CaptureDecoder(out);
            case OBSERVATIONS -> new ObservationDecoder(out);
        };
    }

    /** As the user writes it. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** The format of an input that begins with {@code head[0, length)}, or null if that does not tell. */
    public static @Nullable Format detect(byte[] head, int length) {
        if (CaptureDecoder.startsWithHeader(head, length)) {
            return PCAP;
        }
        Format binary = ofBinary(head, 0, length);
        if (binary != null) {
            return binary;
        }
        String text = new String(head, 0, length, ISO_8859_1);
        return text.lines()
                .map(Format::ofLine)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseGet(() -> NMEA_LINE.matcher(text).find() ? AIS : null);
    }

    /** For an input whose start is cut off or damaged: the binary format whose messages it has most of, if any. */
    static @Nullable Format search(byte[] head, int length) {
        int frames = 0;
        int blocks = 0;
        int telemetry = 0;
        for (int at = 0; at < length; at++) {
            frames += AsterixDecoder.startsWithFrame(head, at, length) ? 1 : 0;
            blocks += AsterixDecoder.startsWithBlock(head, at, length) ? 1 : 0;
            telemetry += MavlinkDecoder.startsWithFrame(head, at, length) ? 1 : 0;
        }
        // One could be chance.
        Format binary = telemetry > 1 ? MAVLINK : frames > 1 ? ASTERIX_FRAMED : blocks > 1 ? ASTERIX : null;
        // Its decoder can say what JSON of another kind lacks.
        return binary == null
                        && JSON_LINE
                                .matcher(new String(head, 0, length, ISO_8859_1))
                                .find()
                ? OBSERVATIONS
                : binary;
    }

    private static @Nullable Format ofBinary(byte[] head, int from, int to) {
        if (AsterixDecoder.startsWithFrame(head, from, to)) {
            return ASTERIX_FRAMED;
        }
        if (AsterixDecoder.startsWithBlocks(head, from, to)) {
            return ASTERIX;
        }
        if (MavlinkDecoder.startsWithEntry(head, from, to) || MavlinkDecoder.startsWithFrames(head, from, to)) {
            return MAVLINK;
        }
        return RemoteIdDecoder.startsWithPack(head, from, to) ? REMOTE_ID : null;
    }

    private static @Nullable Format ofLine(String line) {
        if (JSON_LINE.matcher(line).find()) {
            // Other JSON, such as gpsd's greeting, tells nothing of what follows.
            return OUR_FIELD.matcher(line).find() ? OBSERVATIONS : null;
        } else if (AIS_LINE.matcher(line).find()) {
            return AIS;
        } else if (COT_LINE.matcher(line).find()) {
            return COT;
        } else if (SBS_LINE.matcher(line).find()) {
            return SBS;
        } else if (MODE_S_LINE.matcher(line).find()) {
            return MODE_S;
        }
        // The rest of a cut line of JSON names a latitude and a longitude too.
        return line.length() <= MAX_HEADER_CHARS && !JSON_MEMBER.matcher(line).find() && AisCsvDecoder.isHeader(line)
                ? CSV
                : null;
    }
}
