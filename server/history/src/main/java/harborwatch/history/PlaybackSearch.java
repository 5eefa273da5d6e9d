package harborwatch.history;

import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.Condition;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gathers a playback from all shards. It blocks, so use a virtual thread. */
final class PlaybackSearch {
    private static final int POINTS = 500_000;

    private PlaybackSearch() {}

    /**
     * Each shard gives its tracks as they were at the end of the span. So if one has dropped the start or cut the end, all
     * are asked again for what is left.
     */
    static Playback find(Bbox box, List<String> identities, Period span, long stepMs, Past shards) {
        var question = new Question.Area(
                box, identities, span.from(), span.to(), stepMs, POINTS / shards.count(), new long[0]);
        while (true) {
            List<Answer> answers = shards.ask(question);
            long from = Math.max(question.from(), droppedBefore(answers));
            long to = answers.stream().mapToLong(Answer::coveredTo).min().orElseThrow();
            if (from <= question.to() && (from > question.from() || to < question.to())) {
                question = question.during(from, from == question.from() ? to : question.to());
                continue;
            }
            Playback playback = join(answers, question.box(), from, question.to(), question.stepMs(), shards);
            long[] silent = longSilent(playback);
            if (silent.length == 0 || question.followed().length > 0) {
                return playback;
            }
            question = question.following(silent);
        }
    }

    /** Their emergencies may have ended on a shard that had no reason to look so far back. */
    private static long[] longSilent(Playback playback) {
        long usualFirst = Minute.of(playback.coveredFrom()) - Presence.SILENT_MINUTES;
        return playback.tracks().stream()
                .filter(track -> !track.points().isEmpty()
                        && Minute.of(track.points().getFirst().time()) < usualFirst)
                .mapToLong(Chunk::id)
                .toArray();
    }

    private static Playback join(List<Answer> answers, Bbox box, long from, long to, long stepMs, Past shards) {
        var paths = Paths.toBeSpaced(from, to, stepMs);
        var presences = new HashMap<Long, Presence>();
        for (Answer answer : answers) {
            answer.chunks().forEach(paths::add);
            answer.presences().forEach((id, presence) -> presences.merge(id, presence, Presence::and));
        }
        long newestRestored =
                answers.stream().mapToLong(Answer::newestRestored).max().orElseThrow();
        List<Period> gaps = AreaScan.gapsBefore(holesOf(answers), from, to);
        for (Presence presence : presences.values()) {
            presence.dateEndAfterBackup(newestRestored);
            gaps.forEach(presence::endIfLostIn);
        }
        long newest = answers.stream().mapToLong(Answer::logTime).max().orElseThrow();
        var playback = new Playback(
                gapsOf(answers),
                newest,
                from,
                to,
                frozen(answers, new Period(from, to)),
                new ArrayList<>(),
                new HashMap<>(),
                new HashMap<>(),
                new HashMap<>(),
                new HashMap<>(),
                new HashMap<>());
        var spaced = new Paths(from, to, stepMs);
        paths.joined().forEach(path -> spaced.add(path.spaced(to)));
        List<Chunk> tracks = spaced.joined();
        LongLegs.complete(presences, tracks, box, new Period(from, to), newest, shards);
        for (Chunk track : tracks) {
            Presence presence = presences.getOrDefault(track.id(), new Presence());
            // A report can be dated a little ahead.
            long lastMs = Chunk.lastTimeOf(track.points());
            var span = new Period(from, Math.min(to, Math.max(newest, lastMs)));
            List<Period> shown = presence.shownIn(span);
            List<List<Point>> runs = presence.runs(track.points());
            Way way = presence.wayIn(box, span, shown, track.points(), runs, stepMs);
            // Late reports also give points to a time at which their track was on no screen.
            if (!shown.isEmpty() || !way.legs().isEmpty()) {
                playback.tracks()
                        .add(presence.phaseAt(to)
                                .map(phase -> inPhase(track, phase))
                                .orElse(track));
                putIfAny(playback.shown(), track, shown);
                putIfAny(playback.unconfirmed(), track, presence.unconfirmedIn(span));
                playback.ways().put(track.id(), way);
                putIfAny(playback.runs(), track, runs);
                putIfAny(playback.distress(), track, presence.emergenciesIn(span, way.present()));
            }
        }
        return playback;
    }

    private static <T> void putIfAny(Map<Long, List<T>> byTrack, Chunk track, List<T> some) {
        if (!some.isEmpty()) {
            byTrack.put(track.id(), some);
        }
    }

    /** The stalls of the shards that had a track in or near the box. */
    private static List<Period> frozen(List<Answer> answers, Period span) {
        return Period.union(answers.stream()
                .filter(answer -> !answer.presences().isEmpty())
                .flatMap(answer -> answer.holes().stalls().stream())
                .filter(span::overlaps));
    }

    /** A minute keeps only its last update, which may have come after the span. */
    private static Chunk inPhase(Chunk track, Phase phase) {
        TrackRows row = track.last();
        // Only the update itself names the survivor of a merge.
        if (phase.status() != Status.MERGED) {
            int flags = (row.flags(0) & ~TrackRows.FLAG_UNCONFIRMED) | phase.flags();
            row.setHead(0, row.version(0), phase.status(), row.kind(0), flags);
            row.setCondition(0, Condition.with(row.condition(0), phase.emergency()));
        }
        return track;
    }

    /** Nodes drop their trails at different times. */
    private static long droppedBefore(List<Answer> answers) {
        return answers.stream().mapToLong(Answer::droppedBefore).max().orElseThrow();
    }

    private static Gaps.Missing gapsOf(List<Answer> answers) {
        long start = Math.max(answers.stream().mapToLong(Answer::oldest).min().orElseThrow(), droppedBefore(answers));
        return holesOf(answers).ofTrails(start, Presence.SILENT_MINUTES_IN_DISTRESS * Minute.LENGTH_MS);
    }

    private static Gaps holesOf(List<Answer> answers) {
        return answers.stream().map(Answer::holes).reduce(Gaps.NONE, Gaps::and);
    }
}
