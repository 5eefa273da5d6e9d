package harborwatch.control.state;

import harborwatch.control.registry.Tables;
import harborwatch.control.topology.Topology;
import harborwatch.model.Levels;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The cluster's level, and what each node last said that it runs. They are rows of one of the state's tables, so every release
 * carries them on, whatever else it knows.
 */
public record Upgrade(ClusterState state) {
    private static final String LEVEL = "cluster";

    /** Stored as words. A later release may add more. */
    public record Program(String release, Levels levels) {
        private String toText() {
            return levels.lowest() + " " + levels.highest() + " " + release;
        }

        private static Program of(String text) {
            String[] words = text.split(" ", -1);
            return new Program(words[2], new Levels(Integer.parseInt(words[0]), Integer.parseInt(words[1])));
        }
    }

    /** A new cluster has no release to go back to, so it begins at the highest level. */
    public static ClusterState founded(Topology topology) {
        return new ClusterState(
                1, topology, Map.of(Tables.LEVELS, Map.of(LEVEL, Integer.toString(Levels.OWN.highest()))));
    }

    public int level() {
        String text = state.table(Tables.LEVELS).get(LEVEL);
        return text == null ? Levels.FIRST : Integer.parseInt(text);
    }

    /** Empty for a node that has not run since 0.9.0, or has only just joined. */
    public Optional<Program> programOf(int node) {
        return programIn(state.table(Tables.LEVELS), node);
    }

    public static Optional<Program> programIn(Map<String, String> levels, int node) {
        return Optional.ofNullable(levels.get(Integer.toString(node))).map(Program::of);
    }

    /** The members, dead ones too, that are not known to run at a level. */
    public List<Integer> membersWithout(int level) {
        return state.topology().members().keySet().stream()
                .filter(node -> programOf(node)
                        .filter(program -> program.levels().includes(level))
                        .isEmpty())
                .toList();
    }

    /** Neither of these lowers the level. */
    public Change raising(int level) {
        return new Change.TableEdit(Tables.LEVELS, Map.of(LEVEL, atLeast(level)), Set.of());
    }

    public Change declaring(int node, Program program, int level) {
        return new Change.TableEdit(
                Tables.LEVELS, Map.of(Integer.toString(node), program.toText(), LEVEL, atLeast(level)), Set.of());
    }

    private String atLeast(int level) {
        return Integer.toString(Math.max(level, level()));
    }
}
