package harborwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PauseTest implements Effects {
    private long nowMs;

    /** A write takes two seconds, in which the process either runs or stands still. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyAWriteThatIsSlowWhileTheProcessRunsMakesANodeUnfit(boolean paused) {
        var node = new LocalNode(1, () -> nowMs);
        var saved = new Saved(1, "", false, LogEnd.EMPTY, List.of(), 0, List.of(), List.of());
        var mark = new Mark(new Progress(1, LogEnd.EMPTY), List.of(1, 2, 3));
        var raft = new Raft(0, node, List.of(1, 2, 3), saved, mark, 1, this);
        raft.flush();
        List<Entry> entries = List.of(new Entry.Members(1, 0, List.of(1, 2, 3)));
        raft.onMessage(2, new Message.Append(1, LogEnd.EMPTY, entries, -1));
        raft.flush();

        while (nowMs < 2000) {
            nowMs += paused ? 2000 : 50;
            raft.flush();
        }
        raft.onWritten();

        assertThat(node.isFit(nowMs)).isEqualTo(paused);
    }

    @Override
    public void mark(Mark mark) {}

    @Override
    public void write(Write write) {}

    @Override
    public void read(Read read) {}

    @Override
    public void send(int to, Message message) {}

    @Override
    public void needsCheckpoint(int leader, long leastIndex) {}

    @Override
    public void onLeader(int node, long term) {}

    @Override
    public void onStoppedLeading() {}
}
