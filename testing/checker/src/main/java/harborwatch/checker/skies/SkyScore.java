package harborwatch.checker.skies;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Locale;

/**
 * How the aircraft of some skies were shown. An aircraft is due from its fifth plot, while its plots keep coming.
 *
 * @param dueS seconds, summed over the aircraft, as are the next two
 * @param strayLiveS seconds, summed over the live tracks that stand for no aircraft, or lie far from theirs
 * @param newIds how often an aircraft's live track was another than the last time
 * @param liveTwice the aircraft that had two live tracks for over 10 s
 * @param shownTwice the same, with the unconfirmed tracks counted in
 */
public record SkyScore(
        long flights,
        long dueS,
        long shownS,
        long liveS,
        long strayLiveS,
        long strayShownS,
        long newIds,
        List<String> liveTwice,
        List<String> shownTwice) {
    public static final SkyScore NONE = new SkyScore(0, 0, 0, 0, 0, 0, 0, List.of(), List.of());

    public SkyScore plus(SkyScore other) {
        return new SkyScore(
                flights + other.flights,
                dueS + other.dueS,
                shownS + other.shownS,
                liveS + other.liveS,
                strayLiveS + other.strayLiveS,
                strayShownS + other.strayShownS,
                newIds + other.newIds,
                ImmutableList.copyOf(Iterables.concat(liveTwice, other.liveTwice)),
                ImmutableList.copyOf(Iterables.concat(shownTwice, other.shownTwice)));
    }

    public double liveShare() {
        return (double) liveS / dueS;
    }

    public double strayLiveShare() {
        return (double) strayLiveS / dueS;
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "%d aircraft, from the fifth plot: %.2f%% on the screen, %.2f%% live, %.3f new ids each.%n"
                        + "For each, %.2f%% live tracks that follow none, and %.2f%% with unconfirmed ones.%n"
                        + "Live twice for over 10 s: %d %s%nWith unconfirmed tracks: %d %s%n",
                flights,
                100.0 * shownS / dueS,
                100 * liveShare(),
                (double) newIds / flights,
                100 * strayLiveShare(),
                100.0 * strayShownS / dueS,
                liveTwice.size(),
                liveTwice.stream().limit(6).toList(),
                shownTwice.size(),
                shownTwice.stream().limit(6).toList());
    }
}
