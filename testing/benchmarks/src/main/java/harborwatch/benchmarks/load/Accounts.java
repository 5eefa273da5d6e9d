package harborwatch.benchmarks.load;

import harborwatch.checker.promise.Latency;
import harborwatch.checker.promise.ScreenWaits;
import harborwatch.checker.run.Screen;
import harborwatch.client.ViewListener;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** What became of every report of a {@link Tape}, and how long it took to be seen. Thread-safe. */
final class Accounts {
    /** Of the reports, for their latency. A prime, so that it falls in with no sensor's rhythm. */
    private static final int TIMED_ONE_IN = 13;

    /** A report that is younger when it is due leaves the cluster its 3 s, so it counts as timely whatever the answer. */
    private static final long SURELY_TIMELY_MS = 27_000;

    // A report that is sent twice keeps the higher of its answers.
    private static final byte UNTIMELY = 1;
    private static final byte REFUSED = 2;
    private static final byte UNKNOWN = 3;
    private static final byte SAVED = 4;

    /**
     * The first three count the reports that were due in some seconds, and the others the whole run.
     *
     * @param refused timely, and not saved or saved only after a refusal
     * @param lost saved, and never seen
     * @param phantoms seen twice, or though they were refused
     */
    record Totals(long timely, long saved, long refused, long lost, long phantoms) {}

    /** The lineage of the updates that one cursor covers. */
    final class Batch {
        private final List<Account> sensors = new ArrayList<>();
        private final LongArrayList numbers = new LongArrayList();

        void add(String sensor, long seq, long track, long version, int shard) {
            sensors.add(accountOf(sensor));
            numbers.add(seq);
            numbers.add(track);
            numbers.add(version);
            numbers.add(shard);
        }

        boolean isEmpty() {
            return sensors.isEmpty();
        }

        void clear() {
            sensors.clear();
            numbers.clear();
        }
    }

    /** One sensor on one coast, by slot. */
    private static final class Account {
        final Tape.Sensor sensor;
        final byte[] answers;
        final byte[] timesSeen;
        final BitSet wasRefused = new BitSet();
        /** Of the timed reports that have had nothing but refusals. */
        final Int2IntOpenHashMap resentAtMs = new Int2IntOpenHashMap();

        Account(Tape.Sensor sensor) {
            this.sensor = sensor;
            answers = new byte[sensor.slots()];
            timesSeen = new byte[sensor.slots()];
        }
    }

    /** From a report's first send. */
    final Latency stream = new Latency();
    /** From its first attempt that was not refused, as the third promise counts. */
    final Latency accepted = new Latency();
    /** From its first send until the sender knew that it was saved. */
    final Latency acknowledged = new Latency();

    final SortedMap<Integer, Latency> streamByShard = new TreeMap<>();
    final ScreenWaits screens = new ScreenWaits();
    private final Map<String, Account> bySensor = new HashMap<>();
    /** Screens open before it is known. */
    private volatile long startMs = Long.MAX_VALUE;

    Accounts(Tape tape, int coasts) {
        for (int coast = 0; coast < coasts; coast++) {
            for (Tape.Sensor sensor : tape.sensors()) {
                bySensor.put(sensor.nameOn(coast), new Account(sensor));
            }
        }
    }

    void startAt(long timeMs) {
        startMs = timeMs;
    }

    /** The rows are of one sensor. A null verdict is an unknown outcome. */
    void answered(Observations rows, IntFunction<@Nullable Verdict> verdicts) {
        long answeredMs = System.currentTimeMillis() - startMs;
        Account account = accountOf(rows.sensor[0]);
        synchronized (account) {
            for (int row = 0; row < rows.size(); row++) {
                int slot = Tape.slotOf(rows.seq[row]);
                long dueMs = account.sensor.firstDueMs(slot);
                long ageMs = startMs + dueMs - rows.time[row];
                byte answer = switch (verdicts.apply(row)) {
                    case null -> UNKNOWN;
                    case SAVED -> SAVED;
                    case LATE -> ageMs < SURELY_TIMELY_MS ? REFUSED : UNTIMELY;
                    case FUTURE -> ageMs >= 0 ? REFUSED : UNTIMELY;
                    default -> REFUSED;
                };
                if (answer == SAVED && account.answers[slot] != SAVED && slot % TIMED_ONE_IN == 0) {
                    synchronized (acknowledged) {
                        acknowledged.record(dueMs, answeredMs, false);
                    }
                }
                account.answers[slot] = (byte) Math.max(account.answers[slot], answer);
            }
        }
    }

    /** The rows of a packet that was due at {@code dueMs} will be sent again. That a repeat was refused does not count. */
    void refused(Observations rows, long dueMs, long resendAtMs) {
        Account account = accountOf(rows.sensor[0]);
        synchronized (account) {
            for (int row = 0; row < rows.size(); row++) {
                int slot = Tape.slotOf(rows.seq[row]);
                if (account.sensor.firstDueMs(slot) >= dueMs) {
                    account.wasRefused.set(slot);
                    if (slot % TIMED_ONE_IN == 0) {
                        account.resentAtMs.put(slot, (int) (resendAtMs - startMs));
                    }
                }
            }
        }
    }

    /** For a packet as it leaves. A sensor repeats some of its reports by itself, and an earlier refusal of one then does not count. */
    void sending(Observations rows, long dueMs) {
        Account account = accountOf(rows.sensor[0]);
        synchronized (account) {
            for (int row = 0; row < rows.size(); row++) {
                int slot = Tape.slotOf(rows.seq[row]);
                if (slot % TIMED_ONE_IN == 0 && account.answers[slot] == REFUSED) {
                    account.resentAtMs.put(slot, (int) dueMs);
                }
            }
        }
    }

    void seen(Batch batch) {
        long seenMs = System.currentTimeMillis() - startMs;
        synchronized (this) {
            for (int entry = 0; entry < batch.sensors.size(); entry++) {
                Account account = batch.sensors.get(entry);
                int at = 4 * entry;
                int slot = Tape.slotOf(batch.numbers.getLong(at));
                long dueMs = account.sensor.firstDueMs(slot);
                account.timesSeen[slot]++;
                if (slot % TIMED_ONE_IN == 0) {
                    stream.record(dueMs, seenMs, false);
                    streamByShard
                            .computeIfAbsent((int) batch.numbers.getLong(at + 3), _ -> new Latency())
                            .record(dueMs, seenMs, false);
                    synchronized (account) {
                        accepted.record(account.resentAtMs.getOrDefault(slot, (int) dueMs), seenMs, false);
                    }
                }
                screens.onApplied(batch.numbers.getLong(at + 1), batch.numbers.getLong(at + 2), dueMs);
            }
        }
    }

    synchronized ViewListener newScreen(boolean isWholeCoast) {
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
        long refused = 0;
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
                        refused += answer != SAVED || account.wasRefused.get(slot) ? 1 : 0;
                    }
                    lost += answer == SAVED && timesSeen == 0 ? 1 : 0;
                    phantoms += timesSeen > (answer == UNTIMELY || answer == REFUSED ? 0 : 1) ? 1 : 0;
                }
            }
        }
        return new Totals(timely, saved, refused, lost, phantoms);
    }

    private Account accountOf(String sensor) {
        return Objects.requireNonNull(bySensor.get(sensor), sensor);
    }
}
