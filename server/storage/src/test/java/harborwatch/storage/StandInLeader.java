package harborwatch.storage;

import harborwatch.model.ByteWriter;
import harborwatch.storage.link.Links;
import harborwatch.storage.link.Request;
import harborwatch.storage.raft.Ids;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** Speaks to node 1 as its leader, node 2, so that a test decides what the follower is sent and when. */
final class StandInLeader implements Closeable {
    private final Links links;

    StandInLeader(TestNodes nodes) throws IOException {
        var any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        links = new Links(2, any, nodes::address, TestCredentials.CLUSTER.tls(), _ -> true);
    }

    static LogEntryProto piece(long term, long index, int piece, int pieces, ByteBuffer bytes) {
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                        .setClientId(ByteString.copyFrom(new byte[16]))
                        .setCallId((pieces - 1L) << 8 | piece)
                        .setLogData(ByteString.copyFrom(bytes.duplicate())))
                .build();
    }

    static LogEntryProto members(long term, long index, List<Integer> nodes) {
        var members = RaftConfigurationProto.newBuilder();
        nodes.forEach(node -> members.addPeers(RaftPeerProto.newBuilder()
                .setId(ByteString.copyFromUtf8(node.toString()))
                .setStartupRole(RaftPeerRole.FOLLOWER)));
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(members)
                .build();
    }

    /** Whether the follower confirmed that its log matches up to the last of these entries, or the previous one. */
    boolean send(long term, LogEntryProto previous, List<LogEntryProto> entries, long commit) {
        var group = RaftGroupId.valueOf(Ids.uuid(LogFixture.GROUP));
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(ByteString.copyFromUtf8("2"))
                        .setReplyId(ByteString.copyFromUtf8("1"))
                        .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(group.toByteString())))
                .setLeaderTerm(term)
                .setLeaderCommit(commit)
                .setPreviousLog(
                        TermIndexProto.newBuilder().setTerm(previous.getTerm()).setIndex(previous.getIndex()))
                .addAllEntries(entries)
                .build();
        try {
            return links.call(
                                    1,
                                    new Request(Request.Kind.APPEND, LogFixture.GROUP, -1, request),
                                    Duration.ofSeconds(30))
                            .as(AppendEntriesReplyProto.parser())
                            .getResult()
                    == AppendEntriesReplyProto.AppendResult.SUCCESS;
        } catch (IOException e) {
            return false;
        }
    }

    /** The same in the short form, which names no term but the leader's, and which a follower may decline. */
    boolean extend(long term, long previousIndex, List<LogEntryProto> entries, long commit) {
        var body = new ByteWriter()
                .putLong(term)
                .putLong(previousIndex)
                .putLong(commit)
                .putVarint(entries.size());
        var pieces =
                entries.stream().map(LogEntryProto::getStateMachineLogEntry).toList();
        pieces.forEach(piece ->
                body.putLong(piece.getCallId()).putInt(piece.getLogData().size()));
        pieces.forEach(piece -> body.putBytes(piece.getLogData().asReadOnlyByteBuffer()));
        try {
            var request = new Request(Request.Kind.EXTEND, LogFixture.GROUP, 0, List.of(body.view()));
            return links.call(1, request, Duration.ofSeconds(30)).encoded()[0] >= 0;
        } catch (IOException e) {
            return false;
        }
    }

    @Override
    public void close() throws IOException {
        links.close();
    }
}
