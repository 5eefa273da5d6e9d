package harborwatch.storage.raft;

import harborwatch.storage.disk.LogFiles.Header;
import harborwatch.storage.disk.ReplicaFolder;
import harborwatch.stream.log.VoteGate.LogEnd;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto.LogEntryBodyCase;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.metrics.RaftLogMetrics;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.TransactionContext;
import org.jspecify.annotations.Nullable;

/** A {@link FileLog}, with the term and the vote, as Ratis sees them. */
final class RatisLog extends RaftLogBase {
    private final FileLog log;
    private final ReplicaFolder folder;
    private final List<LogEntryProto> members;
    private volatile RaftStorageMetadata savedVote;

    RatisLog(
            RaftServer.Division division,
            FileLog log,
            ReplicaFolder folder,
            List<LogEntryProto> members,
            RaftStorageMetadata vote) {
        super(
                division.getMemberId(),
                () -> folder.checkpointEnd().index(),
                division.getRaftServer().getProperties());
        this.log = log;
        this.folder = folder;
        this.members = members;
        savedVote = vote;
    }

    @Override
    protected void openImpl(long checkpointIndex, Consumer<LogEntryProto> onMembers) {
        members.forEach(onMembers);
    }

    /** A membership entry of the leader's. Ratis learns that it is on disk from {@link #getFlushIndex}. */
    @Override
    protected CompletableFuture<Long> appendEntryImpl(LogEntryProto entry, TransactionContext context) {
        log.add(entry);
        log.flushSoon();
        return CompletableFuture.completedFuture(entry.getIndex());
    }

    @Override
    protected List<CompletableFuture<Long>> appendImpl(List<LogEntryProto> entries) {
        return List.of(log.store(entries));
    }

    @Override
    protected CompletableFuture<Long> truncateImpl(long index) {
        log.truncate(index);
        return CompletableFuture.completedFuture(index);
    }

    @Override
    public long getStartIndex() {
        return log.startIndex();
    }

    @Override
    public long getFlushIndex() {
        return log.durableIndex();
    }

    @Override
    public long getLastCommittedIndex() {
        return log.commitIndex();
    }

    @Override
    public boolean updateCommitIndex(long index, long term, boolean asLeader) {
        return asLeader ? log.commitAsLeader(index, term) : log.commit(index);
    }

    @Override
    public @Nullable TermIndex getLastEntryTermIndex() {
        LogEnd end = log.last();
        return end == null ? null : TermIndex.valueOf(end.term(), end.index());
    }

    /**
     * Ratis reads entries only to apply them. It sees a blank in place of a machine's entry, and so does none of its
     * bookkeeping for clients, which cost more than the entry's write.
     */
    @Override
    public @Nullable LogEntryProto get(long index) throws RaftLogIOException {
        Header header = log.header(index);
        // Ratis follows behind, and would wait for ever for an entry that has since been cut.
        boolean cut = header == null && index <= folder.checkpointEnd().index();
        if (!cut && (header == null || header.kind() == LogEntryBodyCase.CONFIGURATIONENTRY)) {
            return log.entry(index);
        }
        return LogEntryProto.newBuilder()
                .setTerm(header == null ? 0 : header.term())
                .setIndex(index)
                .setMetadataEntry(MetadataProto.getDefaultInstance())
                .build();
    }

    @Override
    public @Nullable TermIndex getTermIndex(long index) {
        Header header = log.header(index);
        return header == null ? null : TermIndex.valueOf(header.term(), index);
    }

    @Override
    public LogEntryHeader[] getEntries(long from, long to) {
        return LongStream.range(from, Math.min(to, log.nextIndex()))
                .mapToObj(index -> LogEntryHeader.valueOf(
                        getTermIndex(index),
                        Objects.requireNonNull(log.header(index)).kind()))
                .toArray(LogEntryHeader[]::new);
    }

    @Override
    public EntryWithData getEntryWithData(long index) throws RaftLogIOException {
        return newEntryWithData(log.entry(index), null);
    }

    @Override
    public RaftStorageMetadata loadMetadata() {
        return savedVote;
    }

    /** Ratis has changed its term in memory already, and would go on in it after a failure here. */
    @Override
    public void persistMetadata(RaftStorageMetadata vote) throws IOException {
        try {
            if (!vote.equals(savedVote)) {
                folder.raft().saveVote(vote);
                savedVote = vote;
            }
        } catch (IOException e) {
            log.fail(e);
            throw e;
        }
    }

    @Override
    protected CompletableFuture<Long> purgeImpl(long index) {
        throw new UnsupportedOperationException("the replica's keeper cuts the files");
    }

    @Override
    public CompletableFuture<Long> onSnapshotInstalled(long index) {
        throw new UnsupportedOperationException("a checkpoint is installed while Ratis is stopped");
    }

    @Override
    public RaftLogMetrics getRaftLogMetrics() {
        return _ -> {};
    }

    @Override
    public void close() throws IOException {
        super.close();
        log.close();
    }
}
