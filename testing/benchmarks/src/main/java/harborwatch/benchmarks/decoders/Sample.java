package harborwatch.benchmarks.decoders;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.feeds.Format;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;

/** A kind of recording that can be made up from a seed. */
@SuppressWarnings("ImmutableEnumChecker") // The headers are never changed.
enum Sample {
    AIS(Format.AIS, new byte[0], Encodings::ais),
    CSV(Format.CSV, Encodings.CSV_HEADER.getBytes(UTF_8), Encodings::csv),
    CAT048(Format.ASTERIX, Encodings.RADAR.northMarker(Fix.START_MS, 4_000), Encodings::cat048),
    CAT062(Format.ASTERIX_FRAMED, new byte[0], Encodings::cat062),
    PCAP(Format.PCAP, capturedNorthMarker(), fix -> Encodings.pcapPacket(fix.timeMs(), Encodings.cat048(fix))),
    SBS(Format.SBS, new byte[0], Encodings::sbs),
    MODE_S(Format.MODE_S, new byte[0], Encodings::modeS),
    COT(Format.COT, new byte[0], Encodings::cot),
    MAVLINK(Format.MAVLINK, new byte[0], Encodings::mavlink),
    OBSERVATIONS(Format.OBSERVATIONS, new byte[0], Encodings::observation);

    final Format format;
    final byte[] header;

    private final Function<Fix, byte[]> encoding;

    Sample(Format format, byte[] header, Function<Fix, byte[]> encoding) {
        this.format = format;
        this.header = header;
        this.encoding = encoding;
    }

    static List<Fix> fixes(int count, long seed) {
        var random = new SplittableRandom(seed);
        List<Fix> fixes = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            fixes.add(Fix.number(index, random));
        }
        return fixes;
    }

    byte[] encode(Fix fix) {
        return encoding.apply(fix);
    }

    byte[] recording(List<Fix> fixes) {
        var bytes = new ByteArrayOutputStream();
        bytes.writeBytes(header);
        fixes.forEach(fix -> bytes.writeBytes(encode(fix)));
        return bytes.toByteArray();
    }

    private static byte[] capturedNorthMarker() {
        var bytes = new ByteArrayOutputStream();
        bytes.writeBytes(Encodings.pcapHeader());
        bytes.writeBytes(Encodings.pcapPacket(Fix.START_MS, Encodings.RADAR.northMarker(Fix.START_MS, 4_000)));
        return bytes.toByteArray();
    }
}
