package harborwatch.feeds.asterix;

import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Decoding.Sensor;
import harborwatch.feeds.decode.Site;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.TargetNumbers;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What is known of one radar or tracker, which ASTERIX calls by its SAC and SIC. */
final class Source {
    private static final int REMEMBERED_PLOTS = 512;

    final Sensor sensor;
    final Antenna antenna = new Antenna();
    final Skip siteUnknown;
    final TargetNumbers numbers = new TargetNumbers();
    volatile boolean hasPlots;
    boolean hasServiceMessages;

    private final boolean siteIsGiven;
    private final long[] recentPlots = new long[REMEMBERED_PLOTS];
    private volatile @Nullable SiteFrame frame;
    private @Nullable Source lender;

    Source(Decoding context, String family, int code) {
        String name = (code >> 8) + "/" + (code & 0xff);
        Map<String, Site> sites = context.options().sites();
        Site given = sites.get(name);
        Site site = given == null ? sites.get(DecodeOptions.ANY_RADAR) : given;
        sensor = context.sensor(family, name.replace('/', '-'));
        String lack = family.equals("tracks")
                ? "tracker %s sends only x and y, and not their origin"
                : "radar %s did not send its site";
        siteUnknown = Skip.needsOption(lack.formatted(name) + "; give --site " + name + "=LAT,LON");
        siteIsGiven = given != null;
        frame = site == null ? null : new SiteFrame(site);
    }

    @Nullable
    SiteFrame frame() {
        return frame != null || lender == null || lender.hasPlots || hasServiceMessages ? frame : lender.frame;
    }

    /** A radar may send its site to another socket than its plots. Two that both send either are two radars. */
    void borrowSite(@Nullable Source namesake) {
        lender = namesake;
    }

    /** Takes the site that the radar sends, unless the user gave one for this very radar. */
    void announce(Site site) {
        boolean isSet = site.lat() != 0 || site.lon() != 0;
        if (!siteIsGiven && isSet && site.isOnEarth()) {
            frame = new SiteFrame(site);
        }
    }

    /** True if this very plot came a moment ago, as it does on a redundant network. */
    boolean isRepeat(long timeMs, int polarPosition) {
        long key = timeMs << 32 | Integer.toUnsignedLong(polarPosition);
        int slot = (int) HashCommon.mix(key) & (REMEMBERED_PLOTS - 1);
        boolean repeat = recentPlots[slot] == key;
        recentPlots[slot] = key;
        return repeat;
    }
}
