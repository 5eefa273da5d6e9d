package harborwatch.tracking.rows;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.evidence.Pace;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.track.Conditions;
import harborwatch.tracking.track.Doubts;
import harborwatch.tracking.track.Fields;
import harborwatch.tracking.track.Leap;
import harborwatch.tracking.track.MadeGood;
import harborwatch.tracking.track.Part;
import harborwatch.tracking.track.Passage;
import harborwatch.tracking.track.StatePiece;
import harborwatch.tracking.track.Track;

/**
 * What the rules that show, doubt and merge tracks have gathered of one. A tracker state can be seconds older than its row, but only
 * for a track that has gone on as before. So its times count from the track's own, and move on with that.
 */
final class Standing implements StatePiece {
    private static final long DOUBT_MS = 3_000;
    /** A power of two, so that scaling by it is exact. */
    private static final float TICK_MS = 16;

    private final AwakeClock clock;
    private final Fields fields = new Fields();

    Standing(AwakeClock clock) {
        this.clock = clock;
    }

    @Override
    public void write(Track track, ByteWriter out) {
        out.putSignedVarint(clock.nowMs() - track.timeMs).putVarint(track.downtimeBy(clock));
        fields.beginWriting(clock.awakeMs());
        keepSilence(track, clock.awakeMs());
        keepContests(track);
        keepDoubts(track);
        fields.endWriting(out);
    }

    @Override
    public void read(Track track, ByteReader in) {
        boolean isKept = in.remaining() > 0;
        long writtenMs = Math.min(track.timeMs + (isKept ? in.getSignedVarint() : 0), clock.nowMs());
        // Its handoff may have been on its way through an outage.
        track.downtimeMs = Math.max(isKept ? in.getVarint() : 0, clock.outageSince(writtenMs));
        long thenAwakeMs = clock.awakeAt(writtenMs);
        fields.beginReading(in, thenAwakeMs);
        keepSilence(track, thenAwakeMs);
        if (isKept) {
            keepContests(track);
            keepDoubts(track);
        } else {
            track.doubts.watchedSinceMs = (int) clock.nowMs();
        }
    }

    private void keepSilence(Track track, long awakeMs) {
        track.heardAwakeMs = fields.whole(track.heardAwakeMs, awakeMs);
        track.doubts.vouchedUntilAwakeMs = fields.awake(track.doubts.vouchedUntilAwakeMs, 0, 0);
    }

    private void keepContests(Track track) {
        track.usualGapMs = TICK_MS * fields.real(track.usualGapMs / TICK_MS, 0);
        track.lastErrorM = fields.real(track.lastErrorM, 0);
        track.plots = fields.real(track.plots, 0);
        track.plotAwakeMs = fields.awake(track.plotAwakeMs, Pace.KEPT_MS, clock.awakeMs() - Pace.KEPT_MS);
        track.contests = fields.whole(track.contests);
        track.evidence = fields.real(track.evidence, Track.USUAL_EVIDENCE);
        track.lastingEvidence = fields.real(track.lastingEvidence, Track.USUAL_EVIDENCE);
        track.certainty = fields.real(track.certainty, 1);
        track.crowding = fields.real(track.crowding, 0);
        track.anchorage = fields.real(track.anchorage, 0);
        track.misfit.keep(fields);
        track.isAtEase = fields.flag(track.isAtEase);
        track.isLean = fields.flag(track.isLean);
        track.sensorRun = fields.whole(track.sensorRun);
        track.repeats = fields.whole(track.repeats);
        track.doubts.countedAwakeMs =
                fields.awake(track.doubts.countedAwakeMs, Pace.KEPT_MS, clock.awakeMs() - Pace.KEPT_MS);
        track.isBehind = fields.flag(track.isBehind);
        track.backlog.lateEvidence = fields.real(track.backlog.lateEvidence, 0);
    }

    private void keepDoubts(Track track) {
        track.doubts.suspicion = fields.real(track.doubts.suspicion, 0);
        track.doubts.nearestM = fields.real(track.doubts.nearestM, Doubts.ALONE_M);
        track.doubts.doubtedAwakeMs = fields.awake(track.doubts.doubtedAwakeMs, DOUBT_MS, Long.MIN_VALUE);
        track.doubts.hiddenAwakeMs = fields.awake(track.doubts.hiddenAwakeMs, DOUBT_MS, Long.MIN_VALUE);
        track.doubts.crowdedUntilAwakeMs = fields.awake(track.doubts.crowdedUntilAwakeMs, 0, 0);
        track.doubts.mayLieInConvoy = !fields.flag(!track.doubts.mayLieInConvoy);
        track.lastFixWasFarOff = fields.flag(track.lastFixWasFarOff);
        track.hadOnlyStaleFixes = fields.flag(track.hadOnlyStaleFixes);
        track.mayHaveDrifted = fields.flag(track.mayHaveDrifted);
        track.isIdInDoubt = fields.flag(track.isIdInDoubt);
        track.doubts.distinctUntilMs =
                fields.whole(track.doubts.distinctUntilMs > track.timeMs ? track.doubts.distinctUntilMs : 0, 0);
        if (fields.flag(Conditions.statesAny(track.condition))) {
            track.conditionTimeMs = fields.whole(track.conditionTimeMs, track.timeMs);
        }
        long peerId = fields.whole(track.part == null ? 0 : track.part.peerId, 0);
        if (fields.isReading()) {
            track.part = peerId == 0 ? null : new Part(peerId);
        }
        track.leap = Leap.keep(track, fields);
        track.passage = Passage.keep(track, fields);
        track.doubts.wasAloneInOutage = fields.flag(track.doubts.wasAloneInOutage);
        track.custody.cameFrom = (int) fields.whole(track.custody.cameFrom, Track.NONE);
        MadeGood.keep(track, fields);
    }
}
