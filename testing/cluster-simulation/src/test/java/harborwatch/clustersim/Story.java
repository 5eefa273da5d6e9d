package harborwatch.clustersim;

import java.util.List;
import java.util.function.IntPredicate;

/**
 * One zone, the craft that act out an event or a near miss there, and the alerts that it must give. Places are metres east and
 * north of the zone's middle, and times are seconds.
 *
 * @param expected each alert's cause, with a plus if it is still active at the end, in the order of the alphabet
 */
record Story(String name, Outline outline, String properties, String expected, Actor... actors) {
    static final int LENGTH_S = 150;

    /** A square of 600 m, or a line of 2 km from south to north. */
    enum Outline {
        SQUARE,
        LINE
    }

    /**
     * @param way a time, east and north for each corner
     * @param heard when its transponder is
     * @param liesFromS from then on, the transponder says that it is 3 km further north
     */
    record Actor(double[] way, IntPredicate heard, boolean hasEcho, int liesFromS, float altM) {
        Actor onRadarAndHeard(IntPredicate when) {
            return new Actor(way, when, true, liesFromS, altM);
        }

        Actor lyingFrom(int second) {
            return new Actor(way, heard, true, second, altM);
        }

        Actor flyingAt(float metres) {
            return new Actor(way, heard, hasEcho, liesFromS, metres);
        }

        /** Axis 1 is east, and 2 north. */
        double at(double second, int axis) {
            int leg = 0;
            while (leg + 6 < way.length && second >= way[leg + 3]) {
                leg += 3;
            }
            return way[leg + axis]
                    + (way[leg + 3 + axis] - way[leg + axis]) * (second - way[leg]) / (way[leg + 3] - way[leg]);
        }
    }

    private static final String IN_AND_OUT = "'rules':[{'on':'enter'},{'on':'exit'}]";
    private static final String CROSS = "'rules':[{'on':'cross'}]";
    private static final String SLOW = "'rules':[{'on':'dwell','under_mps':1.5,'after_s':40}]";
    private static final String DRAG = "'rules':[{'on':'drag','swing_m':60}]";
    private static final String COLLISION = "'rules':[{'on':'collision','cpa_m':150,'tcpa_s':60}]";
    private static final String BY_DEFAULT = "'rules':[{'on':'collision'}]";
    private static final String DARK = "'rules':[{'on':'dark','after_s':30},{'on':'spoof'}]";
    private static final String LOW = "'max_alt_m':500,'rules':[{'on':'enter','kinds':['aircraft']}]";

    private static final Actor PASSING = going(0, -600, 0, 150, 750, 0);
    private static final Actor STAYING = going(0, -225, 0, 150, 225, 0);
    private static final Actor RESTING = going(0, 0, 0, 150, 0, 0);
    /** Far enough to be on another shard. */
    private static final Actor WITNESS = going(0, 0, -5_000, 150, 450, -5_000);

    static final List<Story> ALL = List.of(
            square("passes", IN_AND_OUT, "enter exit", PASSING),
            square("passes-unnamed", IN_AND_OUT, "enter exit", PASSING.onRadarAndHeard(_ -> false)),
            square("begins-inside", IN_AND_OUT, "enter+", STAYING),
            square("passes-by", IN_AND_OUT, "", going(0, -600, 360, 150, 750, 360)),
            square("lies-on-the-edge", IN_AND_OUT, "enter+", going(0, 290, -200, 150, 310, 200)),
            square("is-a-ship", LOW, "", PASSING),
            square("flies-over", LOW, "", going(0, -5_000, 0, 150, 5_000, 0).flyingAt(900)),
            square(
                    "flies-through",
                    LOW,
                    "enter",
                    going(0, -5_000, 0, 150, 5_000, 0).flyingAt(300)),
            square("comes-after-hours", "'schedule':{'ends':1000}," + IN_AND_OUT, "", PASSING),
            line(
                    "leaps-a-corridor",
                    "'radius_m':2," + IN_AND_OUT,
                    "enter exit",
                    going(0, -5_000, 0, 150, 5_100, 0).flyingAt(300)),
            line("crosses", CROSS, "cross", PASSING),
            line(
                    "crosses-and-returns",
                    CROSS,
                    "cross cross",
                    going(0, -300, 0, 70, 300, 0, 80, 300, 80, 150, -300, 80)),
            line("follows-the-line", CROSS, "", going(0, 0, -700, 150, 0, 700)),
            line("rounds-the-end", CROSS, "", going(0, -600, 1_100, 150, 750, 1_100)),
            square("stops", SLOW, "dwell", going(0, -100, 0, 25, 0, 0, 100, 30, 0, 150, 230, 0)),
            square("pauses", SLOW, "", going(0, -200, 0, 50, 0, 0, 70, 10, 0, 150, 290, 0)),
            square(
                    "speeds",
                    "'rules':[{'on':'dwell','over_mps':6}]",
                    "dwell",
                    PASSING,
                    going(0, -225, 200, 150, 225, 200)),
            square("drags", DRAG, "drag+", going(0, 0, 0, 85, 0, 0, 150, 100, 0)),
            square("swings", DRAG, "", going(0, 0, 0, 85, 0, 0, 150, 35, 0)),
            square("weighs-anchor", DRAG, "", going(0, 0, 0, 85, 0, 0, 95, 15, 0, 150, 235, 0)),
            square("never-rested", DRAG, "", going(0, 0, 0, 150, 220, 0)),
            square("head-on", COLLISION, "collision", going(0, -900, 0, 150, 450, 0), going(0, 900, 80, 150, -450, 80)),
            square(
                    "pass-clear",
                    COLLISION,
                    "",
                    going(0, -900, -150, 150, 450, -150),
                    going(0, 900, 150, 150, -450, 150)),
            square("in-convoy", COLLISION, "", STAYING, going(0, -225, 100, 150, 225, 100)),
            square(
                    "in-the-air",
                    COLLISION.replace("'rules", "'radius_m':20000,'rules"),
                    "collision",
                    going(0, -15_000, 0, 150, 7_500, 0).flyingAt(3_000),
                    going(0, 5_000, 60, 150, -2_500, 60).flyingAt(3_030)),
            square(
                    "on-two-levels",
                    COLLISION,
                    "",
                    going(0, -7_000, 0, 150, 3_500, 0).flyingAt(3_000),
                    going(0, 7_000, 0, 150, -3_500, 0).flyingAt(3_300)),
            square("rams", BY_DEFAULT, "collision+", RESTING, going(0, -1_300, 0, 150, -130, 0)),
            square("goes-dark", DARK, "dark", STAYING.onRadarAndHeard(s -> s < 30 || s > 120), WITNESS),
            square("misses-a-few", DARK, "", STAYING.onRadarAndHeard(s -> s < 30 || s > 45), WITNESS),
            square(
                    "receiver-dies",
                    DARK,
                    "",
                    STAYING.onRadarAndHeard(s -> s < 30 || s > 110),
                    WITNESS.onRadarAndHeard(s -> s < 36 || s > 100)),
            square("spoofs", DARK, "spoof+", STAYING.lyingFrom(60), WITNESS),
            square(
                    "meet",
                    "'rules':[{'on':'meet','after_s':60}]",
                    "meet+",
                    RESTING,
                    going(0, 150, 0, 150, 150, 0),
                    going(0, -600, 150, 150, 750, 150)),
            square(
                    "loiters",
                    "'rules':[{'on':'loiter','after_s':90,'within_m':150}]",
                    "loiter+",
                    going(0, 0, 200, 75, 100, 200, 150, 0, 200),
                    STAYING));

    private static Actor going(double... way) {
        return new Actor(way, _ -> true, false, Integer.MAX_VALUE, Float.NaN);
    }

    private static Story square(String name, String properties, String expected, Actor... actors) {
        return new Story(name, Outline.SQUARE, properties, expected, actors);
    }

    private static Story line(String name, String properties, String expected, Actor... actors) {
        return new Story(name, Outline.LINE, properties, expected, actors);
    }
}
