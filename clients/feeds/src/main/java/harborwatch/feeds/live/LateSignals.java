package harborwatch.feeds.live;

import harborwatch.feeds.decode.Calls;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Sighting;
import harborwatch.feeds.decode.Units;
import harborwatch.model.Condition;
import harborwatch.model.DistressLane;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import java.util.Map;

/**
 * The cluster refuses an old report, but a call for help that was held up is still news, and so is its cancellation. Only
 * a craft's last word is, on whichever link it came. It is sent as of now, and says when it was made. Thread-safe.
 */
final class LateSignals {
    /** {@code sentAsOfMs} is the time of the newest row that carries it. */
    private record Word(boolean cancels, long saidMs, long sentAsOfMs) {}

    /** A nameless craft is known only by the square that it is in. */
    private record Craft(long identity, int north, int east) {
        static Craft of(Observations rows, int row) {
            int sideE7 = Kind.of(rows.kind[row]) == Kind.AIRCRAFT ? 10_000_000 : 1_000_000;
            return rows.identity[row] == Identity.NONE
                    ? new Craft(Identity.NONE, rows.latE7[row] / sideE7, rows.lonE7[row] / sideE7)
                    : new Craft(rows.identity[row], 0, 0);
        }
    }

    private final Map<Craft, Word> lastWords = new Recent<>(10_000);

    /** To be called with all rows but the renewed ones. */
    synchronized void note(Observations rows, long nowMs) {
        for (int row = 0; row < rows.size(); row++) {
            long timeMs = rows.time[row];
            if (isSignal(rows, row)) {
                lastWords.merge(
                        Craft.of(rows, row),
                        new Word(
                                Condition.cancels(rows.condition[row]),
                                Math.min(timeMs, nowMs + Units.MAX_LEAD_MS),
                                timeMs),
                        (last, next) -> next.saidMs >= last.saidMs ? next : last);
            }
        }
    }

    /** For each of these that carries its craft's last word and is too old or too new to save, one of this moment with an error to match. */
    synchronized Observations renew(Observations refused, long nowMs) {
        var renewed = new Observations(0);
        for (int row = 0; row < refused.size(); row++) {
            Word word = isSignal(refused, row) ? lastWords.get(Craft.of(refused, row)) : null;
            if (word != null
                    && word.cancels == Condition.cancels(refused.condition[row])
                    && word.sentAsOfMs == refused.time[row]
                    && (nowMs - word.sentAsOfMs > Units.MAX_DELAY_MS || word.sentAsOfMs - nowMs > Units.MAX_LEAD_MS)
                    && nowMs - word.saidMs < Calls.LIFE_MS) {
                int copy = renewed.add(refused.sensor[row], 0, nowMs, refused.latE7[row], refused.lonE7[row]);
                renewed.kind[copy] = refused.kind[row];
                renewed.identity[copy] = refused.identity[row];
                renewed.identityText[copy] = refused.identityText[row];
                renewed.condition[copy] = refused.condition[row];
                renewed.errM[copy] = Sighting.of(refused, row).errorAt(nowMs);
                renewed.setSignalTime(copy, Math.min(refused.signalTime(row), word.saidMs));
            }
        }
        for (int row = 0; row < renewed.size(); row++) {
            lastWords.computeIfPresent(Craft.of(renewed, row), (_, word) -> new Word(word.cancels, word.saidMs, nowMs));
        }
        return renewed;
    }

    private static boolean isSignal(Observations rows, int row) {
        return DistressLane.isDistress(rows, row) || Condition.cancels(rows.condition[row]);
    }
}
