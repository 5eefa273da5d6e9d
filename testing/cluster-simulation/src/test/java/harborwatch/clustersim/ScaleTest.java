package harborwatch.clustersim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import harborwatch.stream.message.Message;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A node's work follows its own cells, and not the size of the cluster. */
class ScaleTest {
    private static final long SEED = 1;
    private static final int OBJECTS_A_NODE = 3;
    private static final int FEW = 12;
    private static final int MANY = 100;

    @Test
    void aNodeAmongAHundredHasLittleMoreToDoThanOneAmongTwelveThroughATakeover() {
        Multiset<Class<?>> few = messagesAfterAKill(FEW);
        Multiset<Class<?>> many = messagesAfterAKill(MANY);

        assertThat(many.count(Message.ClaimQuery.class) + many.count(Message.RecallQuery.class))
                .as("the questions of the new worker")
                .isLessThan(FEW);
        assertThat((double) many.size() / MANY)
                .as("messages a node: %s against %s", many, few)
                .isLessThan(1.25 * few.size() / FEW);
    }

    /** Those between gateways and shards, in ten seconds. */
    private static Multiset<Class<?>> messagesAfterAKill(int nodes) {
        var cluster = new SimulatedCluster(SEED, nodes, nodes, OBJECTS_A_NODE * nodes);
        cluster.hosts.forEach(Host::start);
        cluster.scheduler.runFor(15_000);

        Multiset<Class<?>> messages = LinkedHashMultiset.create();
        cluster.isLost = message -> {
            messages.add(message.getClass());
            return false;
        };
        NodeProcess witness = Objects.requireNonNull(cluster.host(1).process());
        int victim = witness.leader(1).node();
        cluster.host(victim).kill();
        cluster.scheduler.runFor(10_000);

        assertThat(witness.leader(1).node()).isNotIn(0, victim);
        return messages;
    }
}
