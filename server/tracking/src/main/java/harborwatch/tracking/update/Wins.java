package harborwatch.tracking.update;

import harborwatch.tracking.filtering.Trails;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.TrackIndex;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Contest;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** A batch of reports with the tracks that have won them, whose state is fetched together before any is applied. */
public final class Wins {
    private final Tracks tracks;
    private final IntArrayList slots = new IntArrayList();
    private final IntArrayList updated = new IntArrayList();
    private final IntArrayList trailed = new IntArrayList();
    private final Contest[] contests = new Contest[TrackIndex.SEARCHES_AT_ONCE];
    private Track[] winners = {};
    private Report[] reports = {};

    public Wins(Tracks tracks) {
        this.tracks = tracks;
        Arrays.setAll(contests, _ -> new Contest());
    }

    /** New arrays are in G1's young generation, where storing a reference needs no memory fence. */
    public void open(int most) {
        winners = new Track[Math.min(most, TrackIndex.SEARCHES_AT_ONCE)];
        reports = new Report[winners.length];
    }

    public void add(Track track, Report report) {
        winners[slots.size()] = track;
        reports[slots.size()] = report;
        slots.add(track.slot);
    }

    public int size() {
        return slots.size();
    }

    public Track track(int win) {
        return winners[win];
    }

    public Report report(int win) {
        return reports[win];
    }

    /** For the caller to fill. */
    public Contest contest(int win) {
        return contests[win];
    }

    public void fetch() {
        tracks.prefetch.forTracks(slots);
        tracks.prefetch.forRows(slots);
        updated.size(size());
        trailed.size(size());
        int updatedCount = 0;
        int trailedCount = 0;
        for (int win = 0; win < size(); win++) {
            Track track = winners[win];
            Report report = reports[win];
            updated.elements()[updatedCount] = trailed.elements()[trailedCount] = track.slot;
            if (Trails.isPast(track, report)) {
                trailedCount += Trails.isWellKnownAt(track, report) ? 0 : 1;
            } else {
                updatedCount++;
                trailedCount += Trails.marksDue(track, report.timeMs);
            }
        }
        updated.size(updatedCount);
        trailed.size(trailedCount);
        tracks.prefetch.forUpdate(updated);
        tracks.prefetch.forTrails(trailed, true);
    }

    public void clear() {
        slots.clear();
    }
}
