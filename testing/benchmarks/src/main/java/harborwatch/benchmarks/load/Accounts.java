package harborwatch.benchmarks.load;

import harborwatch.checker.promise.Latency;
import harborwatch.checker.promise.ScreenWaits;
import harborwatch.checker.run.Screen;
import harborwatch.client.ViewListener;
import harborwatch.model.Lineage;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.model.Verdict;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** What became of every report of a {@link Tape}, and how long it took to be seen. Thread-safe. */
final class Accounts {
    /** Of the reports, for their latency. A prime, so that it falls in with no sensor's rhythm. */
    private static final int TIMED_ONE_IN = 13;

    // A report that is sent twice keeps the higher of its answers.
    private static final byte UNTIMELY = 1;
    private static final byte REFUSED = 2;
    private static final byte UNKNOWN = 3;
    private static final byte SAVED = 4;

    /**
     * The first two count the reports that were due in some seconds, and the others the whole run.
     *
     * @param lost saved, and never seen
     * @param phantoms seen twice, or though they were refused
     */
    record Totals(long timely, long saved, long lost, long phantoms) {}

    /** One sensor on one coast, by slot. */
    private static final class Account {
        final Tape.Sensor sensor;
        final byte[] answers;
        final byte[] timesSeen;

        Account(Tape.Sensor sensor) {
            this.sensor = sensor;
            answers = new byte[sensor.slots()];
            timesSeen = new byte[sensor.slots()];
        }
    }

    final Latency stream = new Latency();
    final ScreenWaits screens = new ScreenWaits();
    private final Map<String, Account> bySensor = new HashMap<>();

    Accounts(Tape tape, int coasts) {
        for (int coast = 0; coast < coasts; coast++) {
            for (Tape.Sensor sensor : tape.sensors()) {
                bySensor.put(sensor.nameOn(coast), new Account(sensor));
            }
        }
    }

    /** The rows are of one sensor. A null verdict is an unknown outcome. */
    void answered(Observations rows, IntFunction<@Nullable Verdict> verdicts) {
        Account account = accountOf(rows.sensor[0]);
        synchronized (account) {
            for (int row = 0; row < rows.size(); row++) {
                byte answer = switch (verdicts.apply(row)) {
                    case null -> UNKNOWN;
                    case SAVED -> SAVED;
                    case LATE, FUTURE -> UNTIMELY;
                    default -> REFUSED;
                };
                int slot = Tape.slotOf(rows.seq[row]);
                account.answers[slot] = (byte) Math.max(account.answers[slot], answer);
            }
        }
    }

    /** Times count from the start. */
    synchronized void seen(TrackRows tracks, Lineage lineage, long seenMs) {
        for (int entry = 0; entry < lineage.size(); entry++) {
            Account account = accountOf(lineage.sensor(entry));
            int slot = Tape.slotOf(lineage.seq(entry));
            long dueMs = account.sensor.firstDueMs(slot);
            account.timesSeen[slot]++;
            if (slot % TIMED_ONE_IN == 0) {
                stream.record(dueMs, seenMs, false);
            }
            screens.onApplied(tracks.id(lineage.trackRow(entry)), tracks.version(lineage.trackRow(entry)), dueMs);
        }
    }

    synchronized ViewListener newScreen(boolean isWholeCoast, long startMs) {
        screens.addScreen(isWholeCoast);
        return new Screen(InstantSource.system(), (changes, bytes, nowMs) -> {
            synchronized (this) {
                screens.onFrame(isWholeCoast, changes, bytes, nowMs - startMs);
            }
        });
    }

    synchronized void countScreensUpTo(long elapsedMs) {
        screens.countUpTo(elapsedMs);
    }

    /** A report with no answer yet counts as timely and unsaved. */
    synchronized Totals totals(IntPredicate seconds) {
        long timely = 0;
        long saved = 0;
        long lost = 0;
        long phantoms = 0;
        for (Account account : bySensor.values()) {
            synchronized (account) {
                for (int slot = 0; slot < account.answers.length; slot++) {
                    long dueMs = account.sensor.firstDueMs(slot);
                    int answer = account.answers[slot];
                    int timesSeen = account.timesSeen[slot];
                    if (dueMs > 0 && answer != UNTIMELY && seconds.test((int) (dueMs / 1000))) {
                        timely++;
                        saved += answer == SAVED ? 1 : 0;
                    }
                    lost += answer == SAVED && timesSeen == 0 ? 1 : 0;
                    phantoms += timesSeen > (answer == UNTIMELY || answer == REFUSED ? 0 : 1) ? 1 : 0;
                }
            }
        }
        return new Totals(timely, saved, lost, phantoms);
    }

    private Account accountOf(String sensor) {
        return Objects.requireNonNull(bySensor.get(sensor), sensor);
    }
}
