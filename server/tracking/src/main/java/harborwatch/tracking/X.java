package harborwatch.tracking;
public final class X { public static long refits, joins, corrections, births; static final double d2 = d("d2", 6), VV = d("vv", 0.5), MOVED = d("moved", 0.5), SHARE=d("share",0.2);
    static double d(String n, double v) { return Double.parseDouble(System.getProperty(n, "" + v)); }
    static final double DRIFT = d("drift", 0.2);
    static final int LIVE = (int) d("live", 2), SMOOTH = (int) d("smooth", 1);
}
