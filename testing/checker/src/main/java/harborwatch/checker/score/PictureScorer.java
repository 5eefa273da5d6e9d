package harborwatch.checker.score;

import harborwatch.checker.SeqTable;
import harborwatch.checker.score.Sample.Shown;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Lineage;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.sensor.Packet;
import harborwatch.simulator.world.Grid;
import harborwatch.simulator.world.Plane;
import harborwatch.simulator.world.Plane.Point;
import harborwatch.simulator.world.Truth;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Scores a published picture against a simulation's truth. Tell it of packets, updates and truths in the order of
 * time, from one thread.
 */
public final class PictureScorer {
    public static final long WARM_UP_MS = 30_000;

    private static final long TIMELY_MS = 3_000;
    private static final long LABELS_KEPT_MS = 90_000;
    /** Tracks further than this from the strait belong to another coast. */
    private static final double MARGIN_M = 50_000;

    private static final long WILD_FIX = 1L << 35;
    private static final long SOUND_FIX = 1L << 34;
    private static final long LABELLED = 1L << 33;
    private static final long TIMELY = 1L << 32;

    private static final int ENDED_KEPT = 100_000;

    private final Plane plane;
    private final Grid grid;
    private final double reachX;
    private final long startMs;
    private final SeqTable labels = new SeqTable();
    private final Long2ObjectOpenHashMap<SeenTrack> tracks = new Long2ObjectOpenHashMap<>();
    /** Kept for a while, or an update that its track's end had overtaken would put it on the screen for good. */
    private final Long2ObjectLinkedOpenHashMap<SeenTrack> ended = new Long2ObjectLinkedOpenHashMap<>();

    private final Careers careers;
    private final Doubles doubles = new Doubles();
    private final ScreenScorer screen = new ScreenScorer();
    private final NameScorer names = new NameScorer();
    private final IdScorer ids = new IdScorer();
    private final Classes classes;

    private final List<SeenTrack> appliedTo = new ArrayList<>();
    private final IntArrayList appliedFrom = new IntArrayList();
    private final IntArrayList objectsOfEndedTracks = new IntArrayList();
    private int hides;
    private int demoted;

    private final Mean complete = new Mean();
    private final Mean harborComplete = new Mean();
    private final Mean aircraftComplete = new Mean();
    private final Mean everComplete = new Mean();
    private final Mean spurious = new Mean();
    private final Mean squaredError = new Mean();
    private final Mean rawSquaredError = new Mean();
    private final Mean gospa = new Mean();
    private final Mean ownTrack = new Mean();
    private final Mean switches = new Mean();
    private final Mean blinks = new Mean();
    private final Mean demotions = new Mean();

    public PictureScorer(Scenario scenario, long startMs) {
        this.startMs = startMs;
        classes = new Classes(scenario.hasRealEffects());
        plane = Simulation.planeOf(scenario);
        grid = new Grid(scenario.traffic().lengthM());
        reachX = scenario.traffic().lengthM() / 2 + MARGIN_M;
        careers = new Careers(scenario.traffic().objects(), startMs + WARM_UP_MS);
    }

    public void sent(Packet packet) {
        if (packet.repeat()) {
            return;
        }
        Observations rows = packet.rows();
        for (int row = 0; row < rows.size(); row++) {
            int object = packet.objects()[row];
            long timely = packet.sendMs() - rows.time[row] < TIMELY_MS ? TIMELY : 0;
            float errorM = packet.errorsM()[row];
            long fix = rows.identity[row] != Identity.NONE && !Float.isNaN(errorM) ? SOUND_FIX : 0;
            long wild = rows.identity[row] != Identity.NONE && fix == 0 ? WILD_FIX : 0;
            long label = LABELLED | timely | fix | wild | Integer.toUnsignedLong(object);
            labels.put(rows.sensor[row], rows.seq[row], label, packet.sendMs());
            if (fix != 0) {
                classes.noteFixOf(object);
            }
            if (!Float.isNaN(errorM)) {
                careers.reported(object, packet.sendMs());
                rawSquaredError.add(errorM * errorM, 1);
            }
        }
    }

    public void published(TrackRows rows, Lineage lineage, long nowMs) {
        var updated = new SeenTrack[rows.size()];
        for (int row = 0; row < rows.size(); row++) {
            updated[row] = update(rows, row, nowMs);
        }
        for (int row = 0; row < rows.size(); row++) {
            SeenTrack track = updated[row];
            if (rows.status(row) == Status.MERGED && track.mergedInto != null) {
                names.merged(track, track.mergedInto);
            }
        }
        for (int entry = 0; entry < lineage.size(); entry++) {
            long label = labels.get(lineage.sensor(entry), lineage.seq(entry));
            SeenTrack track = updated[lineage.trackRow(entry)];
            if ((label & TIMELY) != 0) {
                track.addReportOf((int) label, (label & WILD_FIX) != 0);
                if ((label & SOUND_FIX) != 0) {
                    names.applied(track, (int) label);
                }
            }
            if (label != 0 && (int) label != Truth.NOBODY) {
                appliedTo.add(track);
                appliedFrom.add((int) label);
            }
        }
    }

    /** Compares the picture as published so far with the truth. Call it once a second. */
    public void sample(Truth truth) {
        boolean warm = truth.timeMs() > startMs + WARM_UP_MS;
        List<Shown> onScreen = shownAt(truth.timeMs());
        var seen = new Sample(truth, onScreen, grid);
        screen.add(truth, onScreen, seen, careers, truth.timeMs() - startMs, warm);
        List<Shown> shown = onScreen.stream()
                .filter(one -> one.track().status == Status.LIVE)
                .toList();
        var sample = new Sample(truth, shown, grid);
        ids.add(truth, onScreen);
        doubles.add(truth, sample, truth.timeMs() - startMs);
        for (int slot = 0; slot < truth.ids().length; slot++) {
            if (truth.ids()[slot] != Truth.NOBODY && careers.wasReported(truth.ids()[slot])) {
                countObject(truth, sample, slot, warm);
                if (warm) {
                    classes.add(truth, slot, seen.trackOf(slot) != null, sample.trackOf(slot) != null);
                }
            }
        }
        if (warm) {
            spurious.add(sample.unmatchedTracks(), shown.size());
            gospa.add(sample.unmatchedTracks() * Sample.SURFACE_GATE_M * Sample.SURFACE_GATE_M / 2, 0);
            long dropped =
                    objectsOfEndedTracks.intStream().filter(truth::isPresent).count();
            blinks.add((double) (hides + dropped), 0);
            demotions.add(demoted, 0);
            countReports(truth);
        }
        hides = 0;
        demoted = 0;
        objectsOfEndedTracks.clear();
        appliedTo.clear();
        appliedFrom.clear();
        if ((truth.timeMs() - startMs) % 10_000 == 0) {
            labels.removeOlderThan(truth.timeMs() - LABELS_KEPT_MS, (_, _, _) -> {});
        }
    }

    /** The tracks on the screen at the last sample that were an object's second. */
    public Set<Long> surplusTracks() {
        return screen.surplusTracks();
    }

    public Score score() {
        return new Score(
                doubles.count(),
                doubles.spells(),
                complete.get(),
                harborComplete.get(),
                aircraftComplete.get(),
                everComplete.get(),
                spurious.get(),
                Math.sqrt(squaredError.get()),
                Math.sqrt(rawSquaredError.get()),
                Math.sqrt(gospa.get()),
                ownTrack.get(),
                switches.get() * 3_600,
                blinks.get() * 3_600,
                demotions.get() * 3_600,
                careers.medianWarmWaitS(),
                careers.medianColdWaitS(),
                screen.score(),
                names.score(),
                ids.score(),
                classes.onScreen(),
                classes.live());
    }

    private SeenTrack update(TrackRows rows, int row, long nowMs) {
        SeenTrack track = tracks.get(rows.id(row));
        if (track == null) {
            SeenTrack gone = ended.get(rows.id(row));
            track = gone != null && rows.version(row) < gone.version
                    ? gone
                    : tracks.computeIfAbsent(rows.id(row), (long id) -> new SeenTrack(id));
        }
        // Relayed streams can overtake each other when a track changes shard.
        if (rows.version(row) < track.version) {
            return track;
        }
        track.version = rows.version(row);
        Status status = rows.status(row);
        if (track.status != Status.LIVE && status == Status.LIVE) {
            track.liveSinceMs = nowMs;
        } else if (track.status == Status.LIVE && rows.isUnconfirmed(row)) {
            demoted++;
        }
        if (track.isOnScreen && !rows.isOnScreen(row)) {
            noteLeaving(track, status);
        }
        track.isOnScreen = rows.isOnScreen(row);
        track.status = status;
        track.moveTo(rows, row);
        if (status != Status.LIVE) {
            track.object = Truth.NOBODY;
        }
        if (status.isFinal()) {
            tracks.remove(track.id);
            ended.put(track.id, track);
            if (ended.size() > ENDED_KEPT) {
                ended.removeFirst();
            }
            track.mergedInto = status == Status.MERGED ? tracks.get(rows.mergedInto(row)) : null;
        }
        return track;
    }

    private void noteLeaving(SeenTrack track, Status status) {
        screen.noteLeaving(track);
        if (status == Status.TENTATIVE) {
            hides++;
        } else if (status == Status.ENDED) {
            objectsOfEndedTracks.add(track.objectOnScreen);
        }
        track.objectOnScreen = Truth.NOBODY;
    }

    private List<Shown> shownAt(long timeMs) {
        var shown = new ArrayList<Shown>(tracks.size());
        for (SeenTrack track : tracks.values()) {
            if (track.isOnScreen) {
                Point at = track.positionAt(timeMs, plane);
                if (Math.abs(at.x()) < reachX && Math.abs(at.y()) < MARGIN_M) {
                    shown.add(new Shown(track, at));
                }
            }
        }
        return shown;
    }

    private void countObject(Truth truth, Sample sample, int slot, boolean warm) {
        Shown shown = sample.trackOf(slot);
        boolean switched = careers.follow(slot, shown == null ? null : shown.track(), truth.timeMs());
        everComplete.add(shown != null);
        if (!warm) {
            return;
        }
        complete.add(shown != null);
        if (truth.inHarbor()[slot]) {
            harborComplete.add(shown != null);
        }
        if (truth.kinds()[slot] == Kind.AIRCRAFT) {
            aircraftComplete.add(shown != null);
        }
        switches.add(switched);
        blinks.add(0, 1);
        demotions.add(0, 1);
        if (shown == null) {
            gospa.add(sample.gateSquared(slot) / 2, 1);
        } else {
            names.shown(truth.ids()[slot], shown.track());
            squaredError.add(sample.missSquared(shown.at(), slot), 1);
            gospa.add(sample.missSquared(shown.at(), slot), 1);
        }
    }

    private void countReports(Truth truth) {
        for (int report = 0; report < appliedTo.size(); report++) {
            int source = appliedFrom.getInt(report);
            if (truth.isPresent(source)) {
                ownTrack.add(appliedTo.get(report).survivor().objectOnScreen == source);
            }
        }
    }
}
