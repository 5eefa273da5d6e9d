package harborwatch.checker.promise;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** The breaches found: a count of each sort, and the first few examples. Doubles have many causes, so all are listed. */
public final class Findings {
    private static final int EXAMPLES = 5;

    private final Map<Breach, Long> counts = new EnumMap<>(Breach.class);
    private final Map<Breach, List<String>> examples = new EnumMap<>(Breach.class);

    public void add(Breach breach, Supplier<String> evidence) {
        if (counts.merge(breach, 1L, Long::sum) <= EXAMPLES || breach == Breach.SHOWN_TWICE) {
            examples.computeIfAbsent(breach, _ -> new ArrayList<>()).add(evidence.get());
        }
    }

    public Set<Breach> breaches() {
        return Set.copyOf(counts.keySet());
    }

    @Override
    public String toString() {
        var text = new StringBuilder(counts.isEmpty() ? "No promise was broken.\n" : "");
        examples.forEach((breach, cases) -> {
            text.append("BROKEN, %d times: %s\n".formatted(counts.get(breach), breach.meaning()));
            cases.forEach(example -> text.append("    ").append(example).append('\n'));
        });
        return text.toString();
    }
}
