package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Levels;
import harborwatch.model.Sections;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The newest row of each of a shard's tracks. The order of the table differs between replicas. */
public final class CommittedTracks implements Backlog.Table {
    private static final int MAX_RECENTLY_FINISHED = 1 << 16;

    /** With fewer, a summary would be nearly as long as its commits, and a takeover would wait for them to no purpose. */
    private static final int LEAST_ROWS_A_TRACK = 4;

    /** More are counted once a turn at most. */
    private static final int QUICKLY_COUNTED = 4_096;

    private final TrackTable table = new TrackTable();
    private final Backlog unapplied = new Backlog(Summary.Kind.TRACKS, this);
    private final Turns turns = new Turns(0);
    private final LongArrayList recentlyFinished = new LongArrayList();
    private final TrackRows unpacked = new TrackRows();
    private int liveCount;
    private boolean isCounted;
    private boolean mayCountAgain = true;
    private boolean goesBySummaries;
    private boolean isSummaryDue;

    /** Reads what {@link #capture} wrote. Only before the first commit. */
    public void restore(Sections checkpoint) {
        ByteReader in = checkpoint.reader(StateFormat.TRACKS);
        table.apply(TrackRows.readWhole(in));
        for (int left = in.getCount(); left > 0; left--) {
            recentlyFinished.add(in.getVarint());
        }
        Backlog.applyCaptured(checkpoint.reader(StateFormat.UNAPPLIED), this);
    }

    public void add(Commit commit) {
        unapplied.add(commit);
        isSummaryDue = false;
        if (turns.endsWith(commit)) {
            goesBySummaries = !turns.isLight()
                    && Summary.Kind.TRACKS.turns * turns.usualRows()
                            > LEAST_ROWS_A_TRACK * table.rows().size();
            isSummaryDue =
                    turns.completesSummary(Summary.Kind.TRACKS, false) && goesBySummaries && !unapplied.isEmpty();
            mayCountAgain = true;
        }
        if (goesBySummaries) {
            unapplied.setAside();
        } else {
            unapplied.flush();
        }
    }

    /** The table itself, not a copy. */
    public TrackRows rows() {
        return table().rows();
    }

    public TrackTable table() {
        unapplied.catchUp();
        return table;
    }

    /** Writes its sections of a checkpoint as of now, on any thread. */
    public Consumer<ByteWriter> capture(int level) {
        if (level < Levels.FOURTH) {
            unapplied.catchUp();
        }
        TrackRows rows = table.rows().copy();
        var finished = new LongArrayList(recentlyFinished);
        Consumer<ByteWriter> commits = unapplied.captureUnapplied();
        return out -> {
            out.putSection(StateFormat.TRACKS, body -> {
                rows.writeWhole(body);
                body.putVarint(finished.size());
                finished.forEach((long id) -> body.putVarint(id));
            });
            out.putSection(StateFormat.UNAPPLIED, commits);
        };
    }

    /** Just after {@link #add}, and seldom: makes a summary of the commits that are held, on any thread. */
    public @Nullable Supplier<Summary> summaryIfDue() {
        return isSummaryDue ? unapplied.lendAll(TrackChanges::summarise) : null;
    }

    /** On a busy shard, as of up to 15 seconds ago. */
    public int liveCount() {
        if (!isCounted && (mayCountAgain || table.rows().size() <= QUICKLY_COUNTED)) {
            isCounted = true;
            mayCountAgain = false;
            liveCount = 0;
            for (int row = 0; row < table.rows().size(); row++) {
                liveCount += table.rows().status(row) == Status.LIVE ? 1 : 0;
            }
        }
        return liveCount;
    }

    /** The latest tracks to have ended or merged. A shard that has lost records may still hold them. */
    public LongList recentlyFinished() {
        unapplied.catchUp();
        return recentlyFinished;
    }

    @Override
    public void apply(List<Commit> commits) {
        if (commits.stream().mapToLong(commit -> commit.rows().size()).sum()
                > 2L * table.rows().size()) {
            apply(TrackChanges.of(commits));
            return;
        }
        // Few of these rows replace another, so picking the last would cost more than it saved.
        for (Commit commit : commits) {
            apply(new TrackChanges(new long[0], commit.rows().unpackWithTrackerStates(unpacked)));
            for (long id : commit.released()) {
                table.remove(id);
            }
        }
    }

    @Override
    public void applySummary(ByteReader changes, Commit last) {
        apply(TrackChanges.read(changes));
    }

    private void apply(TrackChanges changes) {
        isCounted = false;
        for (long id : changes.released()) {
            table.remove(id);
        }
        table.apply(changes.rows(), recentlyFinished::add);
        if (recentlyFinished.size() > MAX_RECENTLY_FINISHED) {
            recentlyFinished.removeElements(0, recentlyFinished.size() - MAX_RECENTLY_FINISHED / 2);
        }
    }
}
