package harborwatch.feeds.asterix;

import harborwatch.feeds.asterix.SiteFrame.Polar;
import harborwatch.feeds.decode.Site;
import harborwatch.feeds.decode.Units;
import java.io.ByteArrayOutputStream;

/** Writes CAT048 and CAT034 blocks as a radar would, for the simulator and for tests. */
public final class RadarBlocks {
    private static final int PRIMARY_DETECTION = 0x20;
    private static final int MODE_S_DETECTION = 0xa0;

    private final int sourceCode;
    private final SiteFrame frame;

    /** {@code sourceCode} is the SAC times 256 plus the SIC. */
    public RadarBlocks(int sourceCode, Site site) {
        this.sourceCode = sourceCode;
        // Plots are measured from the site as the north marker can state it.
        this.frame = new SiteFrame(new Site(
                Math.rint(site.lat() / Targets.DEGREES_24) * Targets.DEGREES_24,
                Math.rint(site.lon() / Targets.DEGREES_24) * Targets.DEGREES_24,
                Math.rint(site.heightM())));
    }

    /** A plot of a position. The height may be NaN and the Mode S address 0. */
    public byte[] plot(long timeMs, double lat, double lon, double heightM, int address) {
        Polar polar = frame.measure(lat, lon, Double.isNaN(heightM) ? 0 : heightM);
        var block = new Block(Category.CAT048)
                .put(10, sourceCode, 2)
                .put(140, ticks(timeMs), 3)
                .put(20, address == 0 ? PRIMARY_DETECTION : MODE_S_DETECTION, 1)
                .put(40, Math.min(0xffff, Math.round(polar.rangeM() / Targets.RANGE_UNIT_M)), 2)
                .put(40, Math.round(polar.azimuthDeg() / Targets.DEGREES_16), 2);
        long height = Math.round(heightM / Targets.QUARTER_FLIGHT_LEVEL_M) & 0x3fff;
        if (address != 0 && !Double.isNaN(heightM)) {
            block.put(90, height, 2);
        }
        if (address != 0) {
            block.put(220, address, 3);
        } else if (!Double.isNaN(heightM)) {
            block.put(110, height, 2);
        }
        return block.toBytes();
    }

    /** The beam crosses north. The message states the site and the period. */
    public byte[] northMarker(long timeMs, long periodMs) {
        Site site = frame.site();
        return serviceMessage(1, timeMs)
                .put(41, Math.round(periodMs * 0.128), 2)
                .put(120, Math.round(site.heightM()), 2)
                .put(120, Math.round(site.lat() / Targets.DEGREES_24), 3)
                .put(120, Math.round(site.lon() / Targets.DEGREES_24), 3)
                .toBytes();
    }

    public byte[] sectorCrossing(long timeMs, double azimuthDeg) {
        return serviceMessage(2, timeMs)
                .put(20, Math.round(azimuthDeg * 256 / 360), 1)
                .toBytes();
    }

    private Block serviceMessage(int type, long timeMs) {
        return new Block(Category.CAT034).put(10, sourceCode, 2).put(0, type, 1).put(30, ticks(timeMs), 3);
    }

    private static long ticks(long timeMs) {
        return Math.round(Math.floorMod(timeMs, Units.DAY) * 0.128) % (128 * 86_400);
    }

    /** A block of one record, whose items are put in the category's order. */
    static final class Block {
        private final Category category;
        private final byte[] present = new byte[Category.MAX_ITEMS / 7];
        private final ByteArrayOutputStream items = new ByteArrayOutputStream();
        private int presentBytes;

        Block(Category category) {
            this.category = category;
        }

        Block put(int item, long value, int bytes) {
            int position = category.position(item);
            present[position / 7] |= (byte) (0x80 >> (position % 7));
            presentBytes = position / 7 + 1;
            for (int shift = 8 * (bytes - 1); shift >= 0; shift -= 8) {
                items.write((int) (value >> shift));
            }
            return this;
        }

        byte[] toBytes() {
            int length = 3 + presentBytes + items.size();
            var block = new ByteArrayOutputStream(length);
            block.write(category.number());
            block.write(length >> 8);
            block.write(length);
            for (int i = 0; i < presentBytes; i++) {
                block.write(present[i] | (i + 1 < presentBytes ? 1 : 0));
            }
            block.writeBytes(items.toByteArray());
            return block.toByteArray();
        }
    }
}
