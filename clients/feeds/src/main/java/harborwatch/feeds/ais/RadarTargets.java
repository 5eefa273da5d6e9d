package harborwatch.feeds.ais;

import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Site;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.TargetNumbers;
import harborwatch.feeds.decode.Units;
import harborwatch.feeds.text.Fields;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicData;
import org.jspecify.annotations.Nullable;

/** What one marine radar tracks, from its TTM and TLL sentences. Its own place and heading come from others on its link. */
public final class RadarTargets {
    /** Ends the label of each target that we write, so that it does not come back as a radar's. */
    public static final String OWN_MARK = "/HW";

    private static final long OWN_DATA_LASTS_MS = 10_000;

    /** A radar repeats its smoothed tracks between turns, which adds nothing. No antenna turns faster than this. */
    private static final long LEAST_TURN_MS = 1_200;

    private static final long VELOCITY_LASTS_MS = 10_000;
    private static final int MOST_NUMBER = 9_999;

    // Larger than a plot's, since those of one track are not independent.
    private static final float LEAST_ERROR_M = 30;
    private static final double BEARING_ERROR_RAD = Math.toRadians(0.5);

    private static final Skip NOT_SEEN = Skip.noPosition("a radar's lost, reference or reported target");
    private static final Skip REPEAT = Skip.noPosition("a radar's target, repeated within one turn");
    private static final Skip MALFORMED = Skip.damaged("the target's number, position or unit is malformed");
    private static final Skip UNDATED = Skip.damaged("the target has no time");
    private static final Skip NO_HEADING =
            Skip.damaged("the target's bearing is relative, and no HDT, THS or OSD gives a heading");
    private static final Skip NO_SITE =
            Skip.needsOption("no RMC, GGA or GLL says where the radar is; give --site LAT,LON");

    private static final class Target {
        long reportedMs;
        long velocityMs;
        float speedMps = Float.NaN;
        float courseDeg = Float.NaN;
    }

    private final Decoding out;
    private final Supplier<String> place;
    private final String source;
    private final Fields fields = new Fields();
    private final TargetNumbers numbers = new TargetNumbers();
    private final Map<Integer, Target> targets = new HashMap<>();
    private long nowMs = Decoding.NO_TIME;
    private @Nullable Site fix;
    private long fixMs;
    private double headingDeg = Double.NaN;
    private long headingMs;

    RadarTargets(Decoding out, Supplier<String> place, String source) {
        this.out = out;
        this.place = place;
        this.source = source;
    }

    /** Takes the body of any sentence. */
    void read(byte[] bytes, int from, int to, long receivedMs) {
        fields.split(bytes, from, to, ',');
        nowMs = receivedMs == Decoding.NO_TIME ? nowMs : receivedMs;
        String address = fields.text(0);
        Skip skip = switch (address.substring(Math.min(3, address.length()))) {
            case "TTM" -> onTarget(11, 12, 14, receivedMs);
            case "TLL" -> onTarget(6, 8, 7, receivedMs);
            case "RMC" -> onFix(3, 1, fields.text(2).equals("A"), receivedMs);
            case "GGA" -> onFix(2, 1, fields.number(6) > 0, receivedMs);
            case "GLL" -> onFix(1, 5, !fields.text(6).equals("V"), receivedMs);
            case "HDT", "THS", "OSD" -> onHeading();
            default -> AisDecoder.OTHER_SENTENCE;
        };
        if (skip != null) {
            out.skip(skip, place);
        }
    }

    /** For a log without times of reception. */
    void onStatedTime(long timeMs) {
        nowMs = timeMs == Decoding.NO_TIME ? nowMs : timeMs;
    }

    private Skip onFix(int latAt, int timeAt, boolean isValid, long receivedMs) {
        if (nowMs != Decoding.NO_TIME) {
            date(timeAt, receivedMs);
        }
        var stated = new Site(angle(latAt, "NS"), angle(latAt + 2, "EW"), 0);
        fix = isValid && Decoding.isPlace(stated.lat(), stated.lon()) ? stated : null;
        fixMs = nowMs;
        return AisDecoder.OTHER_SENTENCE;
    }

    private Skip onHeading() {
        headingDeg = fields.text(2).equals("V") ? Double.NaN : fields.number(1);
        headingMs = nowMs;
        return AisDecoder.OTHER_SENTENCE;
    }

    private @Nullable Skip onTarget(int labelAt, int statusAt, int timeAt, long receivedMs) {
        boolean isPolar = fields.text(0).endsWith("TTM");
        if (fields.text(labelAt).endsWith(OWN_MARK)) {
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
        long timeMs = date(timeAt, receivedMs);
        if (timeMs == Decoding.NO_TIME) {
            return UNDATED;
        }
        Target target = targets.computeIfAbsent((int) fields.number(1), _ -> new Target());
        // One that is still being acquired has no velocity to trust, and a relative one is not over ground.
        if (isPolar) {
            boolean isOverGround =
                    fields.text(statusAt).equals("T") && fields.text(7).equals("T");
            target.speedMps = isOverGround ? (float) (fields.number(5) * unitM() / 3600) : Float.NaN;
            target.courseDeg = isOverGround ? (float) fields.number(6) : Float.NaN;
            target.velocityMs = timeMs;
        }
        if (Math.abs(timeMs - target.reportedMs) < LEAST_TURN_MS) {
            return REPEAT;
        }
        return isPolar ? reportPolar(target, timeMs) : report(target, timeMs, angle(2, "NS"), angle(4, "EW"));
    }

    private @Nullable Skip reportPolar(Target target, long timeMs) {
        Site site = site();
        boolean isRelative = fields.text(4).equals("R");
        if (site == null) {
            return NO_SITE;
        }
        if (isRelative && (Double.isNaN(headingDeg) || !isFresh(headingMs))) {
            return NO_HEADING;
        }
        double rangeM = fields.number(2) * unitM();
        GeodesicData end =
                Geodesic.WGS84.Direct(site.lat(), site.lon(), fields.number(3) + (isRelative ? headingDeg : 0), rangeM);
        return rangeM > 0 ? report(target, timeMs, end.lat2, end.lon2) : MALFORMED;
    }

    private @Nullable Skip report(Target target, long timeMs, double lat, double lon) {
        if (Double.isNaN(lat + lon)) {
            return MALFORMED;
        }
        int row = out.begin(out.sensor("radar", source), timeMs, lat, lon, Kind.UNKNOWN, place);
        if (row >= 0) {
            Observations batch = out.batch();
            stateError(batch, row, lat, lon);
            if (Math.abs(timeMs - target.velocityMs) <= VELOCITY_LASTS_MS) {
                batch.speedMps[row] = target.speedMps;
                batch.courseDeg[row] = target.courseDeg;
            }
            batch.scan[row] = numbers.scanOf((int) fields.number(1));
            target.reportedMs = timeMs;
            out.commit(place);
        }
        return null;
    }

    private void stateError(Observations batch, int row, double lat, double lon) {
        Site site = site();
        batch.errM[row] = 2 * LEAST_ERROR_M;
        if (site != null) {
            GeodesicData way = Geodesic.WGS84.Inverse(site.lat(), site.lon(), lat, lon);
            batch.errM[row] = Math.max(LEAST_ERROR_M, (float) Math.rint(way.s12 * BEARING_ERROR_RAD));
            batch.errMinorM[row] = LEAST_ERROR_M;
            batch.errAxisDeg[row] = Math.floorMod(Math.round(way.azi2 + 90), 180);
        }
    }

    private @Nullable Site site() {
        return fix != null && isFresh(fixMs) ? fix : out.options().sites().get(DecodeOptions.ANY_RADAR);
    }

    /** What came before a log's first time is taken to be of that time. */
    private boolean isFresh(long heardMs) {
        return heardMs == Decoding.NO_TIME || Math.abs(nowMs - heardMs) <= OWN_DATA_LASTS_MS;
    }

    /** A radar's clock is often set by hand, so a time of reception outranks one that it could not have come with. */
    private long date(int field, long receivedMs) {
        double stated = fields.number(field);
        if (!(stated >= 0 && stated < 240_000)) {
            return nowMs;
        }
        long ofDayMs = (long) stated / 10_000 * Units.HOUR
                + (long) stated / 100 % 100 * Units.MINUTE
                + Math.round(stated % 100 * 1000);
        if (receivedMs != Decoding.NO_TIME) {
            long timeMs = Units.nearest(receivedMs, ofDayMs, Units.DAY);
            return timeMs >= receivedMs - Units.MAX_DELAY_MS && timeMs <= receivedMs + Units.MAX_LEAD_MS
                    ? timeMs
                    : receivedMs;
        }
        nowMs = nowMs == Decoding.NO_TIME
                ? out.firstMidnightMs("the radar's log has times of day but no dates") + ofDayMs
                : Units.nearest(nowMs, ofDayMs, Units.DAY);
        return nowMs;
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
