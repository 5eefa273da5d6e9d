package harborwatch.api.ingest;

import harborwatch.model.JsonBytes;
import harborwatch.model.Thinning;
import harborwatch.model.UnknownKeys;
import harborwatch.model.Verdict;
import harborwatch.services.Json;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What became of a request's lines, or of some of them. */
record Verdicts(int saved, List<Refusal> refusals, Map<Integer, Thinning> thinningByShard) {
    static final Verdicts NONE = new Verdicts(0, List.of(), Map.of());

    private static final byte[] SAVED = JsonBytes.literal("{\"saved\":");
    private static final byte[] REFUSED = JsonBytes.literal(",\"refused\":[");
    private static final byte[] FIRST_LINE = JsonBytes.literal("{\"line\":");
    private static final byte[] NEXT_LINE = JsonBytes.literal(",{\"line\":");
    private static final byte[] REASON = JsonBytes.literal(",\"reason\":");
    private static final byte[] DETAIL = JsonBytes.literal(",\"detail\":");

    Verdicts plus(Verdicts other) {
        var all = new ArrayList<>(refusals);
        all.addAll(other.refusals);
        var thinning = new HashMap<>(thinningByShard);
        thinning.putAll(other.thinningByShard);
        return new Verdicts(saved + other.saved, all, thinning);
    }

    /** The part of the lines that were not refused for overload. */
    double servedShare() {
        long lines = saved;
        long shed = 0;
        for (Refusal refusal : refusals) {
            lines += refusal.lines();
            shed += refusal.reason() == Verdict.OVERLOAD ? refusal.lines() : 0;
        }
        return shed == 0 ? 1 : 1 - (double) shed / lines;
    }

    byte[] toReply(UnknownKeys unknown) {
        var inOrder = new ArrayList<>(refusals);
        inOrder.sort(Comparator.comparingInt(Refusal::firstLine));
        JsonBytes out = new JsonBytes().put(SAVED).putNumber(saved).put(REFUSED);
        var scratch = new JsonBytes();
        byte[] opening = FIRST_LINE;
        for (Refusal refusal : inOrder) {
            scratch.put(REASON).putString(refusal.reason().reason());
            byte[] cause =
                    scratch.put(DETAIL).putString(refusal.detail()).put('}').take();
            for (int i = 0; i < refusal.lines(); i++) {
                out.put(opening).putNumber(refusal.firstLine() + i).put(cause);
                opening = NEXT_LINE;
            }
        }
        out.put(']');
        if (unknown.size() > 0) {
            out.put(',').putString(UnknownKeys.FIELD).put(':').put(Json.MAPPER.writeValueAsBytes(unknown.list()));
        }
        return out.put('}').take();
    }
}
