package harborwatch.simulator;

import com.google.common.util.concurrent.Uninterruptibles;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.sensor.Packet;
import harborwatch.simulator.world.Truth;
import java.time.InstantSource;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/**
 * Plays a simulation by the wall clock, in an open loop: what falls due is given out, however the receiver fares.
 * One thread simulates a little ahead, so that its pauses do not reach the other, which keeps time.
 */
public final class LiveSimulation implements AutoCloseable {
    /** Enough time to build the largest coast before its start. */
    public static final long SET_UP_MS = 2_500;

    private static final long LEAD_MS = 1_000;
    private static final long STEP_MS = 100;

    private final InstantSource clock;
    private final BlockingQueue<Event> ahead = new LinkedBlockingQueue<>();
    private final Thread simulator;
    private final Thread player;
    private volatile long worstLagMs;

    private record Event(long dueMs, Runnable action) {}

    private interface Loop {
        void run() throws InterruptedException;
    }

    /** Starts at {@code startMs}. Both receivers are called on one thread. */
    public LiveSimulation(
            Scenario scenario, long startMs, InstantSource clock, Consumer<Packet> packets, Consumer<Truth> truths) {
        this.clock = clock;
        simulator = start("simulator", () -> simulate(new Simulation(scenario, startMs), startMs, packets, truths));
        player = start("player", this::play);
    }

    /** The longest that anything was given out after its time. */
    public long worstLagMs() {
        return worstLagMs;
    }

    /** Returns once nothing more will be given out. */
    @Override
    public void close() {
        simulator.interrupt();
        player.interrupt();
        Uninterruptibles.joinUninterruptibly(player);
    }

    private void simulate(Simulation simulation, long startMs, Consumer<Packet> packets, Consumer<Truth> truths)
            throws InterruptedException {
        for (long untilMs = startMs + STEP_MS; ; untilMs += STEP_MS) {
            sleepUntil(untilMs - LEAD_MS);
            simulation.advanceTo(
                    untilMs,
                    packet -> ahead.add(new Event(packet.sendMs(), () -> packets.accept(packet))),
                    truth -> ahead.add(new Event(truth.timeMs(), () -> truths.accept(truth))));
        }
    }

    private void play() throws InterruptedException {
        long worstMs = 0;
        while (true) {
            Event event = ahead.take();
            sleepUntil(event.dueMs());
            worstMs = Math.max(worstMs, clock.millis() - event.dueMs());
            worstLagMs = worstMs;
            event.action().run();
        }
    }

    private void sleepUntil(long timeMs) throws InterruptedException {
        long waitMs = timeMs - clock.millis();
        if (waitMs > 0) {
            Thread.sleep(waitMs);
        } else if (Thread.interrupted()) {
            throw new InterruptedException();
        }
    }

    private static Thread start(String name, Loop loop) {
        return Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                loop.run();
            } catch (InterruptedException closed) {
                Thread.currentThread().interrupt();
            }
        });
    }
}
