package harborwatch.model;

import java.util.Locale;

/** A box of latitude and longitude in 1e-7 degrees, edges included. West beyond east crosses the antimeridian. */
public record Bbox(int westE7, int southE7, int eastE7, int northE7) {
    public static final Bbox WORLD = ofDegrees(-180, -90, 180, 90);

    public static Bbox ofDegrees(double west, double south, double east, double north) {
        return new Bbox(Degrees.toE7(west), Degrees.toE7(south), Degrees.toE7(east), Degrees.toE7(north));
    }

    /** Reads {@code west,south,east,north} in degrees, or throws {@link FormatException}. */
    public static Bbox parse(String text) {
        String[] parts = text.split(",", -1);
        if (parts.length != 4) {
            throw new FormatException("bbox must be four numbers: west,south,east,north");
        }
        Bbox box = ofDegrees(
                edge("west", parts[0], 180),
                edge("south", parts[1], 90),
                edge("east", parts[2], 180),
                edge("north", parts[3], 90));
        if (box.southE7 > box.northE7) {
            throw new FormatException(
                    "bbox has its south edge north of its north edge; the order is west,south,east,north");
        }
        return box;
    }

    /** As {@link #parse} reads it. */
    public String text() {
        return String.format(
                Locale.ROOT,
                "%.7f,%.7f,%.7f,%.7f",
                Degrees.fromE7(westE7),
                Degrees.fromE7(southE7),
                Degrees.fromE7(eastE7),
                Degrees.fromE7(northE7));
    }

    /** The part in another box. If that is two parts, a box around both; and if none, a corner of the other. */
    public Bbox within(Bbox limit) {
        if (limit.equals(WORLD)) {
            return this;
        }
        if (!intersects(limit)) {
            return new Bbox(limit.westE7, limit.southE7, limit.westE7, limit.southE7);
        }
        int south = Math.max(southE7, limit.southE7);
        int north = Math.min(northE7, limit.northE7);
        int west = limit.contains(south, westE7) ? westE7 : limit.westE7;
        int east = limit.contains(south, eastE7) ? eastE7 : limit.eastE7;
        return limit.eastOfWestEdge(west) < limit.eastOfWestEdge(east) || west == east
                ? new Bbox(west, south, east, north)
                : new Bbox(limit.westE7, south, limit.eastE7, north);
    }

    private long eastOfWestEdge(int lonE7) {
        return (long) lonE7 - westE7 + (lonE7 < westE7 ? 3_600_000_000L : 0);
    }

    /** By so many degrees on each side. */
    public Bbox widenedBy(double degrees) {
        double west = Degrees.fromE7(westE7) - degrees;
        double east = Degrees.fromE7(eastE7) + degrees;
        boolean isRing = east - west + (crossesAntimeridian() ? 360 : 0) >= 360;
        return ofDegrees(
                isRing ? -180 : Math.IEEEremainder(west, 360),
                Math.max(-90, Degrees.fromE7(southE7) - degrees),
                isRing ? 180 : Math.IEEEremainder(east, 360),
                Math.min(90, Degrees.fromE7(northE7) + degrees));
    }

    public boolean crossesAntimeridian() {
        return westE7 > eastE7;
    }

    public boolean contains(int latE7, int lonE7) {
        return latE7 >= southE7 && latE7 <= northE7 && spans(lonE7);
    }

    public boolean intersects(Bbox other) {
        return southE7 <= other.northE7 && northE7 >= other.southE7 && (spans(other.westE7) || other.spans(westE7));
    }

    public boolean encloses(Bbox other) {
        return southE7 <= other.southE7
                && northE7 >= other.northE7
                && (widthE7() == WORLD.widthE7() || eastOfWestEdge(other.westE7) + other.widthE7() <= widthE7());
    }

    /** The narrowest that encloses both. */
    public Bbox spanning(Bbox other) {
        int south = Math.min(southE7, other.southE7);
        int north = Math.max(northE7, other.northE7);
        var narrowest = new Bbox(WORLD.westE7, south, WORLD.eastE7, north);
        for (int west : new int[] {westE7, other.westE7}) {
            for (int east : new int[] {eastE7, other.eastE7}) {
                var box = new Bbox(west, south, east, north);
                if (box.widthE7() < narrowest.widthE7() && box.encloses(this) && box.encloses(other)) {
                    narrowest = box;
                }
            }
        }
        return narrowest;
    }

    public long widthE7() {
        return eastOfWestEdge(eastE7);
    }

    /** By as far on every side as some degrees of latitude reach. */
    public Bbox widened(double degrees) {
        double south = Math.max(-90, Degrees.fromE7(southE7) - degrees);
        double north = Math.min(90, Degrees.fromE7(northE7) + degrees);
        double margin = degrees / Math.cos(Math.toRadians(Math.max(-south, north)));
        double west = Degrees.fromE7(westE7) - margin;
        double east = Degrees.fromE7(eastE7) + margin;
        return east - west + (crossesAntimeridian() ? 360 : 0) >= 360
                ? ofDegrees(-180, south, 180, north)
                : ofDegrees(west < -180 ? west + 360 : west, south, east > 180 ? east - 360 : east, north);
    }

    public void write(ByteWriter out) {
        out.putInt(westE7).putInt(southE7).putInt(eastE7).putInt(northE7);
    }

    public static Bbox read(ByteReader in) {
        return new Bbox(in.getInt(), in.getInt(), in.getInt(), in.getInt());
    }

    private boolean spans(int lonE7) {
        return crossesAntimeridian() ? lonE7 >= westE7 || lonE7 <= eastE7 : lonE7 >= westE7 && lonE7 <= eastE7;
    }

    private static double edge(String name, String text, int limit) {
        try {
            double degrees = Double.parseDouble(text);
            if (Math.abs(degrees) <= limit) {
                return degrees;
            }
        } catch (NumberFormatException e) {
            throw new FormatException("bbox has " + name + " \"" + text + "\", which is not a number");
        }
        throw new FormatException("bbox has %s %s, which is outside -%d..%d".formatted(name, text, limit, limit));
    }
}
