package harborwatch.picture.follow;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.log.LogReader.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Raw log entries on their way to another node, which applies the fence itself.
 *
 * @param isCut the sender's log no longer reaches back far enough
 * @param follows for news, the sequence of the commit before the first entry
 */
record Page(boolean isCut, long follows, List<Entry> entries) {
    static final Page CUT = new Page(true, 0, List.of());

    private static final int VERSION = 1;
    private static final int MAX_HEADER_BYTES = 32;

    /** Of what readers need from commits that have no gaps. With none, it follows {@code otherwise}. */
    static Page of(List<Commit> commits, long otherwise) {
        return new Page(
                false,
                commits.isEmpty() ? otherwise : commits.getFirst().previous(),
                commits.stream()
                        .map(commit -> new Entry(commit.position().index(), commit.epoch(), commit.entryForReaders()))
                        .toList());
    }

    /** The entries that pass the fence, given the sequence of the commit before them. */
    List<Commit> commits(int shard, long previousSequence) {
        var commits = new ArrayList<Commit>();
        for (Entry entry : entries) {
            var previous = new LogPosition(
                    entry.index() - 1,
                    commits.isEmpty()
                            ? previousSequence
                            : commits.getLast().position().sequence());
            Commit commit = Commit.accept(shard, previous, entry.index(), entry.term(), entry.bytes());
            if (commit != null) {
                commits.add(commit);
            }
        }
        return commits;
    }

    /** Whether the first entry, which must exist, is a record at that index, and of that sequence at most. */
    boolean beginsBy(int shard, LogPosition position) {
        List<Commit> first = new Page(false, 0, entries.subList(0, 1))
                .commits(shard, Commit.previousOf(entries.getFirst().bytes()));
        return first.stream()
                .map(Commit::position)
                .anyMatch(at -> at.index() == position.index() && at.sequence() <= position.sequence());
    }

    ByteBuffer encode() {
        var head = new ByteWriter().putByte(VERSION).putByte(isCut ? 1 : 0).putVarint(follows);
        head.putVarint(entries.size());
        int bytes = entries.stream()
                .mapToInt(entry -> MAX_HEADER_BYTES + entry.bytes().remaining())
                .sum();
        ByteBuffer out = ByteBuffer.allocate(head.size() + bytes).put(head.view());
        for (Entry entry : entries) {
            head.clear();
            head.putVarint(entry.index()).putVarint(entry.term());
            out.put(head.putVarint(entry.bytes().remaining()).view())
                    .put(entry.bytes().duplicate());
        }
        return out.flip();
    }

    static Page decode(ByteBuffer bytes) {
        return read(new ByteReader(bytes));
    }

    static Page read(ByteReader in) {
        in.expectVersion("a page of a log", VERSION);
        var page = new Page(in.getByte() != 0, in.getVarint(), new ArrayList<>());
        for (int left = in.getCount(); left > 0; left--) {
            page.entries.add(new Entry(in.getVarint(), in.getVarint(), in.take(in.getVarint())));
        }
        return page;
    }
}
