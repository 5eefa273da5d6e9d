package harborwatch.tracking.association;

import harborwatch.tracking.filtering.Tallies;
import harborwatch.tracking.filtering.Trails;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.TrackIndex;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** A batch of reports with the tracks that have won them, whose state is fetched together before any is applied. */
final class Wins {
    private final Tracks tracks;
    private final IntArrayList slots = new IntArrayList();
    private final IntArrayList filtered = new IntArrayList();
    private final IntArrayList trailed = new IntArrayList();
    private Track[] winners = {};
    private Report[] reports = {};

    Wins(Tracks tracks) {
        this.tracks = tracks;
    }

    /** New arrays are in G1's young generation, where storing a reference needs no memory fence. */
    void open(int most) {
        winners = new Track[Math.min(most, TrackIndex.SEARCHES_AT_ONCE)];
        reports = new Report[winners.length];
    }

    void add(Track track, Report report) {
        winners[slots.size()] = track;
        reports[slots.size()] = report;
        slots.add(track.slot);
    }

    int size() {
        return slots.size();
    }

    Track track(int win) {
        return winners[win];
    }

    Report report(int win) {
        return reports[win];
    }

    void fetch() {
        tracks.prefetch.forTally(slots);
        filtered.clear();
        trailed.clear();
        for (int win = 0; win < size(); win++) {
            if (!Tallies.mayTake(winners[win], reports[win])) {
                filtered.add(winners[win].slot);
                if (Trails.isChangedAt(winners[win], reports[win].timeMs)) {
                    trailed.add(winners[win].slot);
                }
            }
        }
        tracks.prefetch.forFiltering(filtered);
        tracks.prefetch.forTrails(trailed, true);
    }

    void clear() {
        slots.clear();
    }
}
