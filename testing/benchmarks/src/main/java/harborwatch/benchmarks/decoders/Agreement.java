package harborwatch.benchmarks.decoders;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How two decodings of one input compare, as lists of facts in any order. */
record Agreement(int same, List<String> onlyOurs, List<String> onlyTheirs) {
    private static final int SHOWN = 3;

    static Agreement of(List<String> ours, List<String> theirs) {
        List<String> onlyOurs = without(ours, theirs);
        return new Agreement(ours.size() - onlyOurs.size(), onlyOurs, without(theirs, ours));
    }

    boolean isComplete() {
        return onlyOurs.isEmpty() && onlyTheirs.isEmpty();
    }

    @Override
    public String toString() {
        return same + " agree" + describe("only ours", onlyOurs) + describe("only theirs", onlyTheirs);
    }

    private static List<String> without(List<String> all, List<String> taken) {
        Map<String, Integer> left = new HashMap<>();
        taken.forEach(fact -> left.merge(fact, 1, Integer::sum));
        return all.stream()
                .filter(fact -> left.merge(fact, -1, Integer::sum) < 0)
                .toList();
    }

    private static String describe(String whose, List<String> facts) {
        return facts.isEmpty()
                ? ""
                : "; " + facts.size() + " " + whose + ", such as " + facts.subList(0, Math.min(SHOWN, facts.size()));
    }
}
