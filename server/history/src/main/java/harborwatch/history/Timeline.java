package harborwatch.history;

import harborwatch.history.gaps.Period;
import harborwatch.history.observations.ShardClock;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * How a shard's log time has jumped. A wrong clock looks just like an outage, so neither ages any history: only the
 * time for which the shard has run does. It follows from the commits alone.
 */
public final class Timeline implements ShardClock {
    private static final long LONGEST_STEP_RUN_MS = 60_000;
    private static final int MAX_STRETCHES = 64;

    /** Until it had run for {@code endMs}, the shard's log time was at least {@code offsetMs} more than that. */
    private record Stretch(long endMs, long offsetMs) {}

    private final List<Stretch> earlier = new ArrayList<>();
    private long logTime;
    private long runningMs;
    private long stepsBack;
    private long lastMinuteLeft;

    /** For a shard that is at {@code logTime}, or 0 if it is new. */
    Timeline(long logTime) {
        this.logTime = logTime;
    }

    @Override
    public long logTime() {
        return logTime;
    }

    @Override
    public long runningMs() {
        return runningMs;
    }

    @Override
    public long lowestSince(long thenMs) {
        long lowest = Long.MAX_VALUE;
        long startMs = thenMs;
        for (Stretch stretch : earlier) {
            if (stretch.endMs() >= thenMs) {
                lowest = Math.min(lowest, startMs + stretch.offsetMs());
                startMs = stretch.endMs();
            }
        }
        return Math.min(lowest, dateOf(startMs));
    }

    /** Tells apart the writings of a minute that comes round again. */
    @Override
    public long stepsBack() {
        return stepsBack;
    }

    /** The store can hold minutes up to this one, although log time has not reached them again. */
    long lastMinuteLeft() {
        return lastMinuteLeft;
    }

    void advanceTo(long newLogTime) {
        long stepMs = logTime == 0 ? 0 : newLogTime - logTime;
        if (stepMs < 0) {
            stepsBack++;
            lastMinuteLeft = Math.max(lastMinuteLeft, Minute.of(logTime) + 1);
        }
        if (stepMs < 0 || stepMs > LONGEST_STEP_RUN_MS) {
            earlier.add(new Stretch(runningMs, logTime - runningMs));
        } else {
            runningMs += stepMs;
        }
        if (earlier.size() > MAX_STRETCHES) {
            Stretch oldest = earlier.removeFirst();
            Stretch next = earlier.getFirst();
            earlier.set(0, new Stretch(next.endMs(), Math.min(oldest.offsetMs(), next.offsetMs())));
        }
        logTime = newLogTime;
    }

    @Override
    public long ageOf(long from, long to) {
        var stretches = new ArrayList<>(earlier);
        stretches.add(new Stretch(runningMs, logTime - runningMs));
        for (int i = stretches.size() - 1; i >= 0; i--) {
            Stretch stretch = stretches.get(i);
            long lastMs = Math.min(stretch.endMs(), to - stretch.offsetMs());
            if (lastMs >= from - stretch.offsetMs()
                    && (i == 0 || lastMs >= stretches.get(i - 1).endMs())) {
                return runningMs - lastMs;
            }
        }
        return runningMs;
    }

    /** The log times through which the shard has run, as far as that is remembered. They include its stalls of up to a minute. */
    List<Period> timesRun() {
        var run = new ArrayList<Period>();
        long startMs = 0;
        for (Stretch stretch : earlier) {
            run.add(new Period(startMs + stretch.offsetMs(), stretch.endMs() + stretch.offsetMs()));
            startMs = stretch.endMs();
        }
        run.add(new Period(dateOf(startMs), logTime));
        // The oldest may stand for several.
        return run.subList(earlier.size() == MAX_STRETCHES ? 1 : 0, run.size());
    }

    /**
     * What was true of some stalls. Releases before 0.13.0 took every leap of a wrong clock for one, also over time
     * through which the shard has run.
     */
    List<Period> trueStalls(List<Period> stalls) {
        List<Period> run = timesRun();
        return stalls.stream()
                .flatMap(stall -> isLeap(stall) ? stall.without(run).stream() : Stream.of(stall))
                .toList();
    }

    private static boolean isLeap(Period stall) {
        return stall.to() - stall.from() + 2 > LONGEST_STEP_RUN_MS;
    }

    /** A log time no later than any of those in the last {@code age} of running. */
    long before(Duration age) {
        long sinceMs = runningMs - age.toMillis();
        return sinceMs
                + earlier.stream()
                        .filter(stretch -> stretch.endMs() >= sinceMs)
                        .mapToLong(Stretch::offsetMs)
                        .reduce(logTime - runningMs, Math::min);
    }

    void write(ByteWriter out) {
        out.putVarint(runningMs).putVarint(stepsBack).putVarint(lastMinuteLeft).putVarint(earlier.size());
        earlier.forEach(stretch -> out.putVarint(stretch.endMs()).putLong(stretch.offsetMs()));
    }

    static Timeline read(ByteReader in, long logTime) {
        var timeline = new Timeline(logTime);
        timeline.runningMs = in.getVarint();
        timeline.stepsBack = in.getVarint();
        timeline.lastMinuteLeft = in.getVarint();
        timeline.earlier.addAll(in.getList(_ -> new Stretch(in.getVarint(), in.getLong())));
        return timeline;
    }
}
