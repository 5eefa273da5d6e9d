package harborwatch.control.topology;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The nodes that hold one replicated log. The first replica of a new log is its first leader.
 *
 * @param replicas those that held it when it was last settled, and the newcomers of a move that was called off
 * @param target those that are to hold it
 */
public record Placement(List<Integer> replicas, List<Integer> target) {
    public static Placement on(Collection<Integer> nodes) {
        return new Placement(List.copyOf(nodes), List.copyOf(nodes));
    }

    public Placement toward(Collection<Integer> nodes) {
        return new Placement(replicas, List.copyOf(nodes));
    }

    /** With a new target, while every node that has been given a copy keeps it. */
    public Placement stoppedAt(Collection<Integer> members) {
        return new Placement(holders(), List.copyOf(members));
    }

    /** The nodes that have a copy, or are being given one. */
    public List<Integer> holders() {
        return Stream.concat(replicas.stream(), joining().stream()).toList();
    }

    public boolean settled() {
        return isDoneWith(replicas);
    }

    /** Whether a log with these members is where it should be. */
    public boolean isDoneWith(Collection<Integer> members) {
        return members.size() == target.size() && target.containsAll(members);
    }

    public boolean includes(int node) {
        return replicas.contains(node) || target.contains(node);
    }

    /** The nodes that are still being given a copy. */
    public List<Integer> joining() {
        return target.stream().filter(node -> !replicas.contains(node)).toList();
    }

    public void write(ByteWriter out) {
        Lists.writeInts(out, replicas);
        Lists.writeInts(out, target);
    }

    public static Placement read(ByteReader in) {
        return new Placement(Lists.readInts(in), Lists.readInts(in));
    }
}
