package harborwatch.services.access;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.services.fakes.FakeNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeAliasesTest {
    private final NodeAliases aliases = new NodeAliases(new FakeNode());

    @Test
    void aNodeIsKnownUnderEachNameInItsCertificate() {
        aliases.announce(1, "https://north:8401", List.of("north.coast.example", "fd77::1"))
                .join();
        aliases.announce(2, "https://south", List.of("*.coast.example")).join();
        aliases.announce(3, "https://10.0.0.3:8403", List.of("*.coast.example")).join();

        assertThat(aliases.urls())
                .containsExactlyInAnyOrder(
                        "https://north.coast.example:8401",
                        "https://[fd77::1]:8401",
                        "https://south.coast.example:443");
    }

    @Test
    void aNameThatARenewalLeavesOutIsForgotten() {
        aliases.announce(1, "https://north:8401", List.of("old.example")).join();
        aliases.announce(1, "https://north:8401", List.of()).join();

        assertThat(aliases.urls()).isEmpty();
    }
}
