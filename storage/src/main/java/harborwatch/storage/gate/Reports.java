package harborwatch.storage.gate;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.cluster.Peers;
import harborwatch.stream.log.VoteGate.LogEnd;
import harborwatch.stream.log.VoteGate.Progress;
import harborwatch.stream.log.VoteGate.Report;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;

/** Asks other nodes how far their replicas have come, and answers them. */
public final class Reports {
    private static final String CHANNEL = "log.report";
    private static final int VERSION = 1;
    private static final long TIMEOUT_MS = 1000;

    private final Peers peers;

    /** The function throws for a log that is not hosted here. */
    public Reports(Peers peers, IntFunction<Gate> gates, Executor executor) {
        this.peers = peers;
        peers.respond(
                CHANNEL, (from, request) -> CompletableFuture.supplyAsync(() -> answer(gates, request), executor));
    }

    private static ByteBuffer answer(IntFunction<Gate> gates, ByteBuffer request) {
        try {
            int group = new ByteReader(request).expectVersion(CHANNEL, VERSION).getInt();
            return encode(gates.apply(group).report());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Waits for every node to answer or fail, since a slow one may be the only witness. */
    Map<Integer, Report> ask(int group, Set<Integer> nodes) {
        Map<Integer, CompletableFuture<Optional<Report>>> asked = new HashMap<>();
        for (int node : nodes) {
            ByteBuffer question =
                    new ByteWriter(5).putByte(VERSION).putInt(group).view();
            asked.put(
                    node,
                    peers.request(node, CHANNEL, question, TIMEOUT_MS)
                            .thenApply(answer -> Optional.of(decode(answer)))
                            .exceptionally(silence -> Optional.empty()));
        }
        Map<Integer, Report> answers = new HashMap<>();
        asked.forEach((node, answer) -> answer.join().ifPresent(report -> answers.put(node, report)));
        return answers;
    }

    private static ByteBuffer encode(Report report) {
        ByteWriter out = new ByteWriter(64)
                .putByte(VERSION)
                .putLong(report.progress().term())
                .putLong(report.progress().end().term())
                .putLong(report.progress().end().index())
                .putByte(report.intact() ? 1 : 0)
                .putVarint(report.voters().size());
        for (Set<Integer> voters : report.voters()) {
            out.putVarint(voters.size());
            voters.forEach(out::putVarint);
        }
        return out.view();
    }

    private static Report decode(ByteBuffer bytes) {
        ByteReader in = new ByteReader(bytes).expectVersion(CHANNEL, VERSION);
        Progress progress = new Progress(in.getLong(), new LogEnd(in.getLong(), in.getLong()));
        boolean intact = in.getByte() == 1;
        List<Set<Integer>> sets = new ArrayList<>();
        for (int left = in.getCount(); left > 0; left--) {
            Set<Integer> voters = new TreeSet<>();
            for (int count = in.getCount(); count > 0; count--) {
                voters.add(in.getVarintAsInt());
            }
            sets.add(voters);
        }
        return new Report(progress, intact, sets);
    }
}
