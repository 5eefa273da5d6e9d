package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The commits that a table has not seen yet. They wait for the worker's {@link Summary} of them, and are applied
 * themselves only if that is not to come in time. Whoever reads the table calls {@link #catchUp} first.
 * The commits are then still held, so the next summary covers them whatever its worker has read.
 *
 * <p>Commits that wait for seconds would be copied by each young collection, and then fill the old generation. So their
 * bytes are set aside, in blocks that are used again and again.
 */
public final class Backlog {
    /** After the last commit that it covers. */
    private static final long SUMMARY_COMES_WITHIN_MS = 8_000;

    private static final int MAX_ROWS = 2 * Turns.MOST_ROWS_A_SUMMARY;

    private static final int LEAST_ROOM_BYTES = 128 << 10;
    private static final int MOST_ROOM_BYTES = 1 << 20;

    public interface Table {
        /** The commits are in order, and neither they nor the list may be kept. */
        void apply(List<Commit> commits);

        /**
         * Must leave what the summary's commits would have left, also if the first few of them were applied.
         *
         * @param last the last of them
         */
        void applySummary(ByteReader changes, Commit last);
    }

    private final Summary.Kind kind;
    private final Table table;
    private final SummaryPieces.Incoming summaries;
    private final List<Held> held = new ArrayList<>();
    private int rows;

    /** The table has seen so many of the held commits. */
    private int applied;

    /** So many of the held commits have been set aside. */
    private int aside;

    private final Deque<Block> blocks = new ArrayDeque<>();
    private final Deque<Block> spareBlocks = new ArrayDeque<>();
    private final AtomicInteger loans = new AtomicInteger();

    /** A commit is a kilobyte of objects, so one that has been set aside is read anew if it is ever needed. */
    private record Held(long sequence, long logTime, int rows, Supplier<Commit> commit) {}

    private static final class Block {
        final ByteWriter bytes;
        long lastSequence;

        /** With room for a few commits of this size. */
        Block(int needed) {
            bytes = new ByteWriter(needed + Math.clamp(3L * needed, LEAST_ROOM_BYTES, MOST_ROOM_BYTES));
        }

        boolean hasRoom(int count) {
            return bytes.room(0).length - bytes.size() >= count;
        }
    }

    public Backlog(Summary.Kind kind, Table table) {
        this.kind = kind;
        this.table = table;
        summaries = new SummaryPieces.Incoming(kind);
    }

    public void add(Commit commit) {
        held.add(new Held(
                commit.position().sequence(), commit.logTime(), commit.rows().size(), () -> commit));
        rows += commit.rows().size();
        Summary summary = summaries.add(commit.summaryPiece(), held.getFirst().sequence);
        if (summary != null) {
            applyFirst(countThrough(summary.after()));
            int covered = countThrough(summary.through());
            if (covered > applied) {
                table.applySummary(
                        new ByteReader(summary.changes()),
                        held.get(covered - 1).commit.get());
            }
            dropFirst(covered);
        }
        long spanMs = commit.logTime() - held.getFirst().logTime();
        if (rows >= MAX_ROWS || spanMs > kind.turns * Turns.SPAN_MS + SUMMARY_COMES_WITHIN_MS) {
            flush();
        }
    }

    /** To be called before the commits are left to wait. */
    public void setAside() {
        for (; aside < held.size(); aside++) {
            Held whole = held.get(aside);
            Commit commit = whole.commit.get();
            int needed = commit.mostBytesForATable();
            if (blocks.isEmpty() || !blocks.getLast().hasRoom(needed)) {
                Block spare = spareBlocks.poll();
                blocks.add(spare != null && spare.hasRoom(needed) ? spare : new Block(needed));
            }
            blocks.getLast().lastSequence = whole.sequence;
            ByteWriter block = blocks.getLast().bytes;
            int start = block.size();
            commit.writeFor(kind, block);
            ByteBuffer bytes = block.view().position(start);
            held.set(
                    aside,
                    new Held(whole.sequence, whole.logTime, whole.rows, () -> Commit.read(new ByteReader(bytes))));
        }
    }

    /** Gives the result of some work on the commits that are held now, on any thread, once. */
    <T> Supplier<T> lendAll(Function<List<Commit>, T> work) {
        List<Held> lent = List.copyOf(held);
        loans.incrementAndGet();
        return () -> {
            T result = work.apply(commitsOf(lent));
            loans.decrementAndGet();
            return result;
        };
    }

    /**
     * For a checkpoint, which would otherwise do the work that a summary is about to spare the table. It writes the commits that the
     * table has not seen yet, on any thread, once.
     */
    public Consumer<ByteWriter> captureUnapplied() {
        List<Held> lent = List.copyOf(held.subList(applied, held.size()));
        loans.incrementAndGet();
        return out -> {
            lent.forEach(each -> each.commit.get().writeFor(kind, out));
            loans.decrementAndGet();
        };
    }

    /** Reads all that {@link #captureUnapplied} wrote, and applies it to the table of that moment. */
    public static void applyCaptured(ByteReader in, Table table) {
        List<Commit> commits = readCaptured(in);
        if (!commits.isEmpty()) {
            table.apply(commits);
        }
    }

    public static List<Commit> readCaptured(ByteReader in) {
        var commits = new ArrayList<Commit>();
        while (in.remaining() > 0) {
            commits.add(Commit.read(in));
        }
        return commits;
    }

    boolean isEmpty() {
        return held.isEmpty();
    }

    /** Brings the table up to date. */
    public void catchUp() {
        applyFirst(held.size());
    }

    /** The same, where no summary of the commits is to be made. */
    public void flush() {
        catchUp();
        dropFirst(held.size());
    }

    private void applyFirst(int count) {
        if (count > applied) {
            table.apply(commitsOf(held.subList(applied, count)));
            applied = count;
        }
    }

    private static List<Commit> commitsOf(List<Held> some) {
        return some.stream().map(each -> each.commit.get()).toList();
    }

    private int countThrough(long sequence) {
        int count = 0;
        while (count < held.size() && held.get(count).sequence <= sequence) {
            count++;
        }
        return count;
    }

    private void dropFirst(int count) {
        if (count == 0) {
            return;
        }
        List<Held> first = held.subList(0, count);
        first.forEach(each -> rows -= each.rows);
        aside = Math.max(0, aside - count);
        applied = Math.max(0, applied - count);
        long last = first.getLast().sequence;
        first.clear();
        // These have not been needed since the last time, so what a storm took is given back within a minute.
        for (int unused = spareBlocks.size() / 4; unused > 0; unused--) {
            spareBlocks.pop();
        }
        // One that is lent is left to the collector.
        while (!blocks.isEmpty() && blocks.getFirst().lastSequence <= last) {
            Block block = blocks.remove();
            if (loans.get() == 0) {
                block.bytes.clear();
                spareBlocks.push(block);
            }
        }
    }
}
