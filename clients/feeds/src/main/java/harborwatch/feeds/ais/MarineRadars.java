package harborwatch.feeds.ais;

import static harborwatch.feeds.decode.Decoding.NO_TIME;

import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Site;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Units;
import harborwatch.feeds.text.Fields;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicData;
import org.jspecify.annotations.Nullable;

/** Reads marine radars' TTM and TLL sentences, and those that give the places and headings of their platforms. */
final class MarineRadars {
    private static final int MOST_NUMBER = 9_999;
    private static final int GGA_SIMULATED = 8;

    private static final Skip NOT_SEEN = Skip.noPosition("a radar's lost, reference or reported target");
    private static final Skip MALFORMED = Skip.damaged("the target's number, position or unit is malformed");
    private static final Skip UNDATED = Skip.damaged("the target has no time");
    private static final Skip NO_HEADING =
            Skip.damaged("the target's bearing is relative, and no HDT, THS or OSD gives a heading, or they disagree");
    private static final Skip NO_SITE =
            Skip.needsOption("no RMC, GGA or GLL says where the radar is, or they disagree; give --site LAT,LON");

    private final Decoding out;
    private final Supplier<String> line;
    private final Fields fields = new Fields();
    private final LogOpening opening = new LogOpening(this::takeTime);
    private final Platforms platforms;

    /** Those whose fixes came by this connection or socket. No other outranks a site that was given. */
    private final Set<Talker> ownReceivers = Collections.newSetFromMap(new Recent<>(256));

    /** By source, link and host, how late the last time of a satellite receiver came. */
    private final Map<List<String>, Long> delaysMs = new Recent<>(256);

    /** The last time in a log that no radar's clock gave, or else its first target's. */
    private long statedMs = NO_TIME;

    /** A day while it is unknown. */
    private long statedEveryMs = Units.DAY;

    private final RadarClock clockOfRadarsFixes = new RadarClock();

    /** How far the input has got. */
    private long nowMs = NO_TIME;

    MarineRadars(Decoding out, Supplier<String> place) {
        this.out = out;
        line = place;
        platforms = out.shared().get(Platforms.class, Platforms::new);
    }

    /** Takes the body of any sentence, with the source and the time that its envelope may give. */
    void read(byte[] bytes, int from, int to, String source, long loggedMs) {
        if (opening.isOver() || loggedMs != NO_TIME || out.arrivalMs() != NO_TIME) {
            opening.end();
            take(bytes, from, to, source, loggedMs, line);
            return;
        }
        fields.split(bytes, from, to, ',');
        if (type().equals("TTM") || type().equals("TLL")) {
            opening.noteTarget(ofDayMs());
        } else if (isValidFix() && !talkerId().equals("RA")) {
            opening.noteTime(ofDayMs());
        }
        byte[] copy = Arrays.copyOfRange(bytes, from, to);
        String place = line.get();
        opening.hold(() -> take(copy, 0, copy.length, source, NO_TIME, () -> place));
    }

    void onStatedTime(long timeMs) {
        if (timeMs != NO_TIME) {
            opening.noteDate(timeMs);
            opening.hold(() -> takeTime(timeMs));
        }
    }

    void finish() {
        opening.end();
    }

    private void take(byte[] bytes, int from, int to, String source, long loggedMs, Supplier<String> place) {
        fields.split(bytes, from, to, ',');
        takeTime(out.arrivalMs() == NO_TIME ? loggedMs : out.arrivalMs());
        var talker = new Talker(out.input(), out.link(), source, talkerId());
        Skip skip;
        synchronized (platforms) {
            skip = onSentence(talker, loggedMs, place);
        }
        if (skip != null) {
            out.skip(skip, place);
        }
    }

    private String talkerId() {
        return fields.text(0).substring(1, Math.min(3, fields.text(0).length()));
    }

    private String type() {
        return fields.text(0).substring(Math.min(3, fields.text(0).length()));
    }

    private boolean isValidFix() {
        return switch (type()) {
            case "RMC" -> fields.text(2).equals("A") && !fields.text(12).equals("S");
            case "GGA" -> fields.number(6) > 0 && fields.number(6) != GGA_SIMULATED;
            case "GLL" -> !fields.text(6).equals("V") && !fields.text(7).equals("S");
            default -> false;
        };
    }

    private @Nullable Skip onSentence(Talker talker, long loggedMs, Supplier<String> place) {
        return switch (type()) {
            case "TTM" -> onTarget(talker, 11, 12, loggedMs, place);
            case "TLL" -> onTarget(talker, 6, 8, loggedMs, place);
            case "RMC" -> onFix(talker, 3, loggedMs);
            case "GGA" -> onFix(talker, 2, loggedMs);
            case "GLL" -> onFix(talker, 1, loggedMs);
            case "ZDA" -> {
                noteDelay(talker, loggedMs);
                yield AisDecoder.OTHER_SENTENCE;
            }
            case "HDT", "THS", "OSD" -> onHeading(talker);
            default -> AisDecoder.OTHER_SENTENCE;
        };
    }

    private void takeTime(long timeMs) {
        if (timeMs != NO_TIME && timeMs != statedMs) {
            statedEveryMs = statedMs == NO_TIME ? opening.periodMs() : Math.abs(timeMs - statedMs);
            statedMs = timeMs;
            nowMs = timeMs;
        }
    }

    private Skip onFix(Talker talker, int latAt, long loggedMs) {
        boolean isValid = isValidFix();
        if (isValid && loggedMs == NO_TIME && out.arrivalMs() == NO_TIME && nowMs != NO_TIME && ofDayMs() != NO_TIME) {
            if (talker.id().equals("RA")) {
                nowMs = clockOfRadarsFixes.dateInLog(ofDayMs(), statedMs, statedEveryMs);
            } else {
                takeTime(Units.nearest(nowMs, ofDayMs(), Units.DAY));
            }
        }
        if (isValid) {
            noteDelay(talker, loggedMs);
        }
        Site stated = position(latAt);
        ownReceivers.add(talker);
        platforms.fixes.put(talker, isValid && Decoding.isPlace(stated.lat(), stated.lon()) ? stated : null, nowMs);
        return AisDecoder.OTHER_SENTENCE;
    }

    private void noteDelay(Talker talker, long loggedMs) {
        long receivedMs = loggedMs == NO_TIME ? out.arrivalMs() : loggedMs;
        if (receivedMs != NO_TIME && ofDayMs() != NO_TIME && !talker.id().equals("RA")) {
            long delayMs = receivedMs - Units.nearest(receivedMs, ofDayMs(), Units.DAY);
            waysOf(talker).forEach(way -> delaysMs.put(way, Math.max(0, delayMs)));
        }
    }

    /** What a device may share with another, the closest first. */
    private static Stream<List<String>> waysOf(Talker talker) {
        return Stream.of(List.of(talker.link(), talker.source()), List.of(talker.link()), List.of(talker.host()));
    }

    private Skip onHeading(Talker talker) {
        // THS marks a simulator's heading with S.
        boolean isValid = !fields.text(2).equals("V") && !fields.text(2).equals("S") && !Double.isNaN(direction(1));
        platforms.headings.put(talker, isValid ? direction(1) : null, nowMs);
        return AisDecoder.OTHER_SENTENCE;
    }

    private @Nullable Skip onTarget(Talker talker, int labelAt, int statusAt, long loggedMs, Supplier<String> place) {
        if (fields.text(labelAt).endsWith(RadarTargets.OWN_MARK)) {
            return Skip.OUR_OWN;
        }
        if (fields.text(statusAt).equals("L")
                || fields.text(statusAt + 1).equals("R")
                || fields.text(15).equals("R")) {
            return NOT_SEEN;
        }
        if (!(fields.number(1) >= 0 && fields.number(1) <= MOST_NUMBER)) {
            return MALFORMED;
        }
        long ofDayMs = ofDayMs();
        if (nowMs == NO_TIME && ofDayMs == NO_TIME) {
            return UNDATED;
        }
        if (nowMs == NO_TIME) {
            takeTime(out.firstMidnightMs("the radar's log has times of day but no dates") + ofDayMs);
        }
        RadarTargets radar = platforms.radarOf(talker, out, nowMs);
        radar.clock.linkDelayMs = waysOf(talker)
                .map(delaysMs::get)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(0L);
        long timeMs = NO_TIME;
        if (loggedMs != NO_TIME) {
            timeMs = ofDayMs == NO_TIME ? loggedMs : radar.clock.date(ofDayMs, loggedMs);
        } else if (out.arrivalMs() == NO_TIME) {
            nowMs = ofDayMs == NO_TIME ? nowMs : radar.clock.dateInLog(ofDayMs, statedMs, statedEveryMs);
            timeMs = nowMs;
        }
        return locate(talker, radar, ofDayMs, timeMs, place);
    }

    /** {@code timeMs} is {@link Decoding#NO_TIME} if its arrival must date it. */
    private @Nullable Skip locate(
            Talker talker, RadarTargets radar, long ofDayMs, long timeMs, Supplier<String> place) {
        boolean isPolar = fields.text(0).endsWith("TTM");
        Site site = siteOf(talker);
        Site at = position(2);
        if (isPolar) {
            Double headingDeg = fields.text(4).equals("R")
                    ? platforms.headings.of(talker, nowMs, platforms::hasNoRadar)
                    : Double.valueOf(0);
            if (site == null || headingDeg == null) {
                return site == null ? NO_SITE : NO_HEADING;
            }
            double rangeM = fields.number(2) * unitM();
            GeodesicData end = Geodesic.WGS84.Direct(
                    site.lat(), site.lon(), direction(3) + headingDeg, rangeM > 0 ? rangeM : Double.NaN);
            at = new Site(end.lat2, end.lon2, 0);
        }
        if (Double.isNaN(at.lat() + at.lon())) {
            return MALFORMED;
        }
        // One that is still being acquired has no velocity to trust, and a relative one is not over ground.
        boolean isOverGround =
                isPolar && fields.text(12).equals("T") && fields.text(7).equals("T");
        var target = new RadarTargets.Target(
                (int) fields.number(1),
                isPolar,
                at,
                site,
                isOverGround ? speedMps() : Float.NaN,
                isOverGround ? (float) (direction(6) % 360) : Float.NaN);
        if (timeMs == NO_TIME) {
            radar.onArrival(target, ofDayMs, place);
        } else {
            radar.report(target, timeMs, place);
        }
        return null;
    }

    private @Nullable Site siteOf(Talker radar) {
        Site given = out.options().sites().get(DecodeOptions.ANY_RADAR);
        Site fix = platforms.fixes.of(
                radar,
                nowMs,
                other -> (given == null
                                || (ownReceivers.contains(other)
                                        && other.source().equals(radar.source())))
                        && platforms.hasNoRadar(other));
        return fix == null ? given : fix;
    }

    private long ofDayMs() {
        double stated = fields.number(
                switch (type()) {
                    case "TTM" -> 14;
                    case "TLL" -> 7;
                    case "GLL" -> 5;
                    default -> 1;
                });
        return stated >= 0 && stated < 240_000
                ? (long) stated / 10_000 * Units.HOUR
                        + (long) stated / 100 % 100 * Units.MINUTE
                        + Math.round(stated % 100 * 1000)
                : NO_TIME;
    }

    /** NaN for what is no angle, such as the 999.9 that marks an unknown one. */
    private double direction(int field) {
        double degrees = fields.number(field);
        return degrees >= -180 && degrees <= 360 ? degrees + (degrees < 0 ? 360 : 0) : Double.NaN;
    }

    private float speedMps() {
        return fields.number(5) >= 0 && fields.number(5) < 999
                ? (float) (fields.number(5) * unitM() / 3600)
                : Float.NaN;
    }

    private Site position(int latAt) {
        return new Site(angle(latAt, "NS"), angle(latAt + 2, "EW"), 0);
    }

    /** Degrees and minutes in one number, and then the side. NaN if they are not. */
    private double angle(int field, String sides) {
        double stated = fields.number(field);
        int side = fields.text(field + 1).length() == 1 ? sides.indexOf(fields.text(field + 1)) : -1;
        return side < 0 || stated < 0 || stated % 100 >= 60
                ? Double.NaN
                : (1 - 2 * side) * (Math.floor(stated / 100) + stated % 100 / 60);
    }

    private double unitM() {
        return switch (fields.text(10)) {
            case "N", "" -> Units.NAUTICAL_MILE;
            case "K" -> 1000;
            case "S" -> 5280 * Units.FOOT;
            default -> Double.NaN;
        };
    }
}
