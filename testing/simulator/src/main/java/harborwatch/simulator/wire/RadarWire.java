package harborwatch.simulator.wire;

import harborwatch.feeds.asterix.RadarBlocks;
import harborwatch.feeds.decode.Site;
import harborwatch.model.Degrees;
import harborwatch.model.Observations;
import harborwatch.simulator.sensor.RadarSite;
import java.util.function.Consumer;

/** One simulated radar's output as ASTERIX: CAT048 plots, and CAT034 north markers and sector crossings. */
final class RadarWire {
    private static final int SECTORS = 32;

    private final RadarSite site;
    private final RadarBlocks blocks;
    /** Counted from the site's moment of north. */
    private long nextSector;

    RadarWire(RadarSite site, int sourceCode, long startMs) {
        this.site = site;
        blocks = new RadarBlocks(sourceCode, new Site(Degrees.fromE7(site.latE7()), Degrees.fromE7(site.lonE7()), 0));
        nextSector = (long) Math.ceil((startMs - site.northMs()) / site.periodMs() * SECTORS);
    }

    /** Gives the service messages that are due. */
    void turnTo(long timeMs, Consumer<byte[]> out) {
        for (; crossingMs() <= timeMs; nextSector++) {
            int sector = Math.floorMod(nextSector, SECTORS);
            if (sector == 0) {
                out.accept(blocks.northMarker(crossingMs(), Math.round(site.periodMs())));
            }
            out.accept(blocks.sectorCrossing(crossingMs(), sector * 360.0 / SECTORS));
        }
    }

    void encode(Observations plots, Consumer<byte[]> out) {
        for (int row = 0; row < plots.size(); row++) {
            out.accept(blocks.plot(
                    plots.time[row],
                    Degrees.fromE7(plots.latE7[row]),
                    Degrees.fromE7(plots.lonE7[row]),
                    Double.NaN,
                    0));
        }
    }

    private long crossingMs() {
        return Math.round(site.northMs() + site.periodMs() * nextSector / SECTORS);
    }
}
