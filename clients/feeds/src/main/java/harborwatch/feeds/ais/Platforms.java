package harborwatch.feeds.ais;

import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Site;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The marine radars on all of a feed's connections, and what is known of their places and headings. Lock it to use it. */
final class Platforms {
    private static final int MOST_RADARS = 256;

    // Two devices on one platform, some seconds apart, differ by less.
    private static final double ONE_PLATFORM_M = 500;
    private static final double ONE_HEADING_DEG = 30;

    final OwnData<Site> fixes = new OwnData<>((one, other) -> one.metresTo(other) < ONE_PLATFORM_M);
    final OwnData<Double> headings =
            new OwnData<>((one, other) -> Math.abs(Math.IEEEremainder(one - other, 360)) < ONE_HEADING_DEG);

    private final Map<Talker, RadarTargets> radars = new Recent<>(MOST_RADARS);
    private final Map<String, List<RadarTargets>> namesakes = new Recent<>(MOST_RADARS);

    /** A sender may use a new port for each datagram, so a port tells a radar apart only if it has fixes of its own. */
    RadarTargets radarOf(Talker talker, Decoding out, long nowMs) {
        RadarTargets portless = radars.get(talker.onAnyPort());
        boolean isAnothers = portless != null && !portless.isReadBy(out) && portless.isAtWork(nowMs);
        Talker key =
                isAnothers || radars.containsKey(talker) || fixes.isSentBeside(talker) ? talker : talker.onAnyPort();
        RadarTargets radar = radars.get(key);
        if (radar == null || !radar.isReadBy(out)) {
            // Its first targets may have come before its first fix.
            radar = portless != null && portless.isReadBy(out) ? portless : newRadar(talker, out, nowMs);
            radars.values().remove(radar);
            radars.put(key, radar);
        }
        radar.heardMs = nowMs;
        return radar;
    }

    /** A source with both fixes and targets is a platform of its own. */
    boolean hasNoRadar(Talker device) {
        return radars.keySet().stream().noneMatch(device::sharesSourceWith);
    }

    /**
     * Radars that work at once are sensors of their own, since two plots in one sensor's scan are two objects. They are
     * numbered in the order of their inputs' addresses, so that both feeds of a pair name them alike.
     */
    private RadarTargets newRadar(Talker talker, Decoding out, long nowMs) {
        String plain = talker.source().isEmpty() ? talker.host() : talker.source();
        List<RadarTargets> all = namesakes.computeIfAbsent(plain, _ -> new ArrayList<>());
        var radar = new RadarTargets(out, plain);
        List<RadarTargets> gone = all.stream()
                .filter(each -> !each.isAtWork(nowMs) && each.input().equals(out.input()))
                .toList();
        if (!gone.isEmpty()) {
            RadarTargets before = gone.getFirst();
            if (gone.stream().anyMatch(other -> other.clock.disagreesWith(before.clock))) {
                gone.forEach(each -> each.isClockInDoubt = true);
            }
            radar.continueFrom(before);
            radars.values().remove(all.set(all.indexOf(before), radar));
        } else {
            all.add(radar);
            all.sort(Comparator.comparing(RadarTargets::input));
        }
        for (int rank = 0; rank < all.size(); rank++) {
            all.get(rank).name = rank == 0 ? plain : plain + (plain.isEmpty() ? "" : "-") + (rank + 1);
        }
        return radar;
    }
}
