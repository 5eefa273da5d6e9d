package harborwatch.history;

import harborwatch.history.StoredMinutes.Departure;
import harborwatch.model.SearchText;
import harborwatch.model.SearchText.Match;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Matches a text against the tracks that have left the screens on one replica, the latest first. It blocks on the disk. */
final class DepartureScan {
    /** Some tens of milliseconds. */
    private static final int MAX_DEPARTURES = 20_000;

    private record Hit(Match match, Departure departure) {}

    private final ShardHistory history;
    private final ShardHistory.View view;
    private final Question.Departed question;
    private final SearchText text;
    private final Map<Long, Hit> hits = new LinkedHashMap<>();
    private int seen;

    DepartureScan(ShardHistory history, ShardHistory.View view, Question.Departed question) {
        this.history = history;
        this.view = view;
        this.question = question;
        text = new SearchText(question.text());
    }

    /** Returns the time from which it has looked at all, or 0. */
    long run() {
        for (Minute minute : view.minutes().reversed()) {
            view.forEachChunk(minute, slot -> !minute.rows().isOnScreen(slot), chunk -> {
                if (chunk.wasShown()) {
                    consider(new Departure(chunk.id(), minute.number, chunk.identity()));
                }
            });
        }
        for (int era : history.stored.erasNewestFirst(0, view.lastStoredMinute())) {
            if (seen >= MAX_DEPARTURES) {
                return (era + 1L) * Keys.MINUTES_PER_ERA * Minute.LENGTH_MS;
            }
            history.stored.departuresIn(era).reversed().forEach(this::consider);
        }
        return 0;
    }

    List<Departure> best() {
        return hits.values().stream()
                .sorted(Comparator.comparing(Hit::match))
                .limit(question.tracks())
                .map(Hit::departure)
                .toList();
    }

    private void consider(Departure departure) {
        seen++;
        Match match = question.match(text, departure.track(), departure.identity());
        if (match != Match.NONE) {
            hits.putIfAbsent(departure.track(), new Hit(match, departure));
        }
    }
}
