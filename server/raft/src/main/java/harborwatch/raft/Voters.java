package harborwatch.raft;

import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Who decides for a log. While it changes members they are <i>joint</i> (thesis, 4.3): a quorum is then a majority of the
 * incoming voters and one of the outgoing. So a change outlasts every loss that both would outlast by themselves.
 *
 * @param outgoing the voters before a change, also those that stay. Empty unless joint.
 */
public record Voters(List<Integer> incoming, List<Integer> outgoing) {
    public static final Voters NONE = of(List.of());

    /** No node has this id. */
    private static final Integer SEPARATOR = 0;

    public Voters {
        incoming = incoming.stream().sorted().toList();
        outgoing = outgoing.stream().sorted().toList();
    }

    public static Voters of(Collection<Integer> nodes) {
        return new Voters(List.copyOf(nodes), List.of());
    }

    /** From what {@link #encode} gave. */
    public static Voters decode(List<Integer> numbers) {
        int at = numbers.indexOf(SEPARATOR);
        return at < 0 ? of(numbers) : new Voters(numbers.subList(0, at), numbers.subList(at + 1, numbers.size()));
    }

    /** As every format holds them. Unless joint, that is just the nodes. */
    public List<Integer> encode() {
        return isJoint()
                ? Stream.of(incoming, List.of(SEPARATOR), outgoing)
                        .flatMap(List::stream)
                        .toList()
                : incoming;
    }

    public boolean isJoint() {
        return !outgoing.isEmpty();
    }

    public List<Integer> all() {
        return isJoint()
                ? Stream.concat(incoming.stream(), outgoing.stream())
                        .distinct()
                        .sorted()
                        .toList()
                : incoming;
    }

    public boolean contains(int node) {
        return incoming.contains(node) || outgoing.contains(node);
    }

    public boolean haveQuorum(IntPredicate counts) {
        return lead(counts) > 0;
    }

    /** By how many those that count outnumber the others, in the set where that is least. */
    int lead(IntPredicate counts) {
        return Math.min(leadIn(incoming, counts), isJoint() ? leadIn(outgoing, counts) : Integer.MAX_VALUE);
    }

    private static int leadIn(List<Integer> nodes, IntPredicate counts) {
        int lead = 0;
        for (int i = 0; i < nodes.size(); i++) {
            lead += counts.test(nodes.get(i)) ? 1 : -1;
        }
        return lead;
    }
}
