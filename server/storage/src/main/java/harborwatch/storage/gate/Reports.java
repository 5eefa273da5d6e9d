package harborwatch.storage.gate;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.storage.link.Links;
import harborwatch.storage.link.Request;
import harborwatch.stream.log.VoteGate.LogEnd;
import harborwatch.stream.log.VoteGate.Progress;
import harborwatch.stream.log.VoteGate.Report;
import harborwatch.stream.log.VoteGate.Trust;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Asks other nodes how far their replicas have come, and answers them. */
public final class Reports implements LocalVoteGate.Witnesses {
    private static final int VERSION = 2;
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final Links links;
    private final Executor executor;

    public Reports(Links links, Executor executor) {
        this.links = links;
        this.executor = executor;
    }

    public static ByteBuffer answer(LocalVoteGate gate) throws IOException {
        return encode(gate.report());
    }

    /** Waits for every node to answer or fail, since a slow one may be the only witness. */
    @Override
    public Map<Integer, Report> ask(int group, Set<Integer> nodes) {
        Request question = new Request(Request.Kind.REPORT, group, 0, List.of());
        Map<Integer, CompletableFuture<Optional<Report>>> asked = new HashMap<>();
        nodes.forEach(node -> asked.put(node, CompletableFuture.supplyAsync(() -> ask(node, question), executor)));
        Map<Integer, Report> answers = new HashMap<>();
        asked.forEach((node, answer) -> answer.join().ifPresent(report -> answers.put(node, report)));
        return answers;
    }

    private Optional<Report> ask(int node, Request question) {
        try {
            return Optional.of(decode(links.call(node, question, PATIENCE).bytes()));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private static ByteBuffer encode(Report report) {
        ByteWriter out = new ByteWriter(64)
                .putByte(VERSION)
                .putLong(report.progress().term())
                .putLong(report.progress().end().term())
                .putLong(report.progress().end().index())
                .putByte(report.trust().ordinal())
                .putVarint(report.voters().size());
        for (Set<Integer> voters : report.voters()) {
            out.putVarint(voters.size());
            voters.forEach(out::putVarint);
        }
        return out.view();
    }

    private static Report decode(ByteBuffer bytes) {
        ByteReader in = new ByteReader(bytes).expectVersion("replica report", VERSION);
        Progress progress = new Progress(in.getLong(), new LogEnd(in.getLong(), in.getLong()));
        Trust trust = Trust.values()[in.getByte()];
        List<Set<Integer>> sets = new ArrayList<>();
        for (int left = in.getCount(); left > 0; left--) {
            Set<Integer> voters = new TreeSet<>();
            for (int count = in.getCount(); count > 0; count--) {
                voters.add(in.getVarintAsInt());
            }
            sets.add(voters);
        }
        return new Report(progress, trust, sets);
    }
}
