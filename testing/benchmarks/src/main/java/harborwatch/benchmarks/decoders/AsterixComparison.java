package harborwatch.benchmarks.decoders;

import harborwatch.feeds.Format;
import harborwatch.feeds.asterix.SiteFrame;
import harborwatch.feeds.asterix.SiteFrame.Polar;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Site;
import harborwatch.feeds.decode.Units;
import harborwatch.model.Degrees;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Compares our ASTERIX decoding with tshark's: each report's source, time, position, altitude, address and velocity,
 * in the format's own units. Every radar is put at one site, from which our positions are measured back.
 */
final class AsterixComparison {
    private static final Site SITE = new Site(45, 15, 0);
    private static final Pattern FIELD = Pattern.compile("<field name=\"asterix\\.(\\w+)\".*? show=\"([^\"]*)\"");

    private final List<Map<String, String>> records = new ArrayList<>();
    private boolean malformed;

    static Agreement compare(byte[] recording, Format format) throws IOException {
        var tshark = new AsterixComparison();
        Tool.run(
                format == Format.PCAP ? recording : asCapture(recording, format == Format.ASTERIX_FRAMED),
                tshark::readLine,
                "tshark",
                "-r",
                "-",
                "-d",
                "udp.port==1-65535,asterix",
                "-T",
                "pdml");
        Map<String, Site> sites = new HashMap<>();
        tshark.records.forEach(record -> sites.put(source(record).replace('-', '/'), SITE));
        Observations rows = Decoded.of(recording, format, new DecodeOptions(null, null, null, null, sites)).rows;
        List<String> ours = new ArrayList<>();
        for (int row = 0; row < rows.size(); row++) {
            ours.add(ourFact(rows, row));
        }
        List<String> theirs = new ArrayList<>(tshark.malformed ? List.of("a malformed packet") : List.of());
        tshark.records.forEach(record -> addTheirFact(record, theirs));
        return Agreement.of(ours, theirs);
    }

    private void readLine(String line) {
        malformed |= line.contains("_ws.malformed");
        Matcher field = FIELD.matcher(line);
        if (field.find()) {
            if (field.group(1).equals("message")) {
                records.add(new HashMap<>());
            } else if (Character.isDigit(field.group(1).charAt(0))) {
                records.getLast().put("category", field.group(1).substring(0, 3));
                records.getLast().put(field.group(1).substring(4), field.group(2));
            }
        }
    }

    private static String ourFact(Observations rows, int row) {
        String[] sensor = rows.sensor[row].split("-", 2);
        double lat = Degrees.fromE7(rows.latE7[row]);
        double lon = Degrees.fromE7(rows.lonE7[row]);
        double altitude = rows.altM[row];
        String position = geodetic(lat, lon, sensor[0].equals("adsb"));
        if (sensor[0].equals("radar")) {
            Polar polar = new SiteFrame(SITE).measure(lat, lon, Double.isNaN(altitude) ? 0 : altitude);
            // Only CAT048 gives an error ellipse. It counts range in other units than CAT010.
            double unit = Float.isNaN(rows.errMinorM[row]) ? 1 : Units.NAUTICAL_MILE / 256;
            position = polar(polar.rangeM() / unit, polar.azimuthDeg());
        }
        double course = Math.toRadians(rows.courseDeg[row]);
        double speed = sensor[0].equals("tracks") ? rows.speedMps[row] : Double.NaN;
        return fact(
                sensor[1],
                rows.time[row] % Units.DAY / 1000.0,
                position,
                altitude / Units.FOOT / 100,
                rows.identity[row] == Identity.NONE ? 0 : rows.identity[row] & 0xffffff,
                speed * Math.sin(course),
                speed * Math.cos(course));
    }

    private static void addTheirFact(Map<String, String> record, List<String> facts) {
        String category = record.getOrDefault("category", "");
        String position = switch (category) {
            case "010" -> polar(number(record, "040_RHO"), number(record, "040_TH"));
            case "021" -> geodetic(number(record, "131_LAT", "130_LAT"), number(record, "131_LON", "130_LON"), true);
            case "048" -> polar(number(record, "040_RHO") * 256, number(record, "040_THETA"));
            case "062" -> geodetic(number(record, "105_LAT"), number(record, "105_LON"), false);
            default -> "NaN";
        };
        if (position.contains("NaN")) {
            return;
        }
        boolean doubtful = number(record, "090_V") == 1 || number(record, "090_G") == 1;
        double flightLevel = doubtful ? Double.NaN : number(record, "090_FL", "136_VALUE", "145_VALUE");
        flightLevel = Double.isNaN(flightLevel) ? number(record, "110_3DH") / 100 : flightLevel;
        facts.add(fact(
                source(record),
                category.equals("021")
                        ? number(record, "071_VALUE", "073_VALUE")
                        : number(record, category.equals("062") ? "070_VALUE" : "140_VALUE"),
                position,
                // tshark reads CAT048's 14 bits as unsigned, so that 100 feet below sea level is level 4095.
                flightLevel >= 2048 ? flightLevel - 4096 : flightLevel,
                (long)
                        switch (category) {
                            case "021" -> number(record, "080_VALUE");
                            case "062" -> number(record, "380_ADR_VALUE");
                            default -> number(record, "220_VALUE");
                        },
                number(record, "185_VX"),
                number(record, "185_VY")));
    }

    private static String fact(
            String source,
            double seconds,
            String position,
            double flightLevel,
            long address,
            double east,
            double north) {
        return String.format(
                Locale.ROOT,
                "%s t=%s %s level=%s %06x v=%s,%s",
                source,
                whole(seconds * 128),
                position,
                whole(flightLevel * 4),
                address,
                whole(east * 4),
                whole(north * 4));
    }

    private static String polar(double rangeUnits, double azimuthDeg) {
        return "rho=" + whole(rangeUnits) + " theta=" + whole(Math.rint(azimuthDeg / 360 * 65_536) % 65_536);
    }

    private static String geodetic(double lat, double lon, boolean adsb) {
        double units = (1 << (adsb ? 23 : 25)) / 180.0;
        return "lat=" + whole(lat * units) + " lon=" + whole(lon * units);
    }

    private static String whole(double value) {
        return Double.isNaN(value) ? "NaN" : Long.toString(Math.round(value));
    }

    private static String source(Map<String, String> record) {
        return whole(number(record, "010_SAC")) + "-" + whole(number(record, "010_SIC"));
    }

    /** The first of these fields that the record has, or NaN. */
    private static double number(Map<String, String> record, String... fields) {
        return Arrays.stream(fields)
                .filter(record::containsKey)
                .map(record::get)
                .mapToDouble(text -> text.startsWith("0x") ? Long.decode(text) : Double.parseDouble(text))
                .findFirst()
                .orElse(Double.NaN);
    }

    private static byte[] asCapture(byte[] recording, boolean framed) {
        var capture = new ByteArrayOutputStream();
        capture.writeBytes(Encodings.pcapHeader());
        for (int at = 0; at < recording.length; ) {
            int end = at + Math.max(3, ByteBuffer.wrap(recording).getChar(framed ? at : at + 1));
            byte[] blocks = Arrays.copyOfRange(recording, framed ? at + 8 : at, framed ? end - 4 : end);
            capture.writeBytes(Encodings.pcapPacket(Fix.START_MS, blocks));
            at = end;
        }
        return capture.toByteArray();
    }
}
