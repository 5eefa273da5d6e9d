package harborwatch.services.overflow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.history.gaps.Period;
import harborwatch.services.fakes.FakeDisks;
import harborwatch.services.fakes.FakeNode;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class OverflowTest {
    private final FakeNode registry = new FakeNode();
    private final FakeDisks disks = new FakeDisks(registry, 3, Long.MAX_VALUE);

    @Test
    void aNewNodeIsBehindAndLetsNoneLeaveUntilItHasWhatOnlyTheOldOnesHave() {
        disks.down.add(3);
        Bundle bundle = add();
        disks.down.clear();
        assertThat(List.of(1, 2, 3)).map(node -> disks.on(node).isBehind()).containsExactly(false, false, true);

        disks.down.addAll(List.of(1, 2));
        assertThatThrownBy(disks.on(3).gatherOn(List.of(3))::join).hasMessageContaining("still copying");

        disks.down.clear();
        disks.on(1).gatherOn(List.of(3)).join();
        assertThat(disks.filesOf(3)).containsKey(bundle.name());
        assertThat(disks.on(3).isBehind()).isFalse();
    }

    @Test
    void nobodyWaitsForAFileThatNoNodeHas() {
        add();
        List.of(1, 2, 3).forEach(node -> disks.filesOf(node).clear());

        disks.on(1).gatherOn(List.of(2, 3)).join();
        assertThat(disks.on(2).isBehind()).isFalse();
    }

    @Test
    void whatOnlyAMinorityHasIsNotSaved() {
        disks.down.addAll(List.of(2, 3));

        assertThatThrownBy(this::add).hasMessageContaining("only 1 nodes");
        assertThat(disks.on(1).all()).isEmpty();
    }

    @Test
    void aReadWaitsForTheLastCopyAndKnowsWhenThereIsNone() {
        disks.down.add(3);
        Bundle bundle = add();
        disks.down.clear();
        assertThat(disks.on(3).contentOf(bundle)).isPresent();

        disks.filesOf(1).clear();
        disks.down.add(2);
        assertThatThrownBy(() -> disks.on(3).contentOf(bundle)).hasMessageContaining("node 2 may have");

        disks.filesOf(2).clear();
        disks.down.clear();
        assertThat(disks.on(3).contentOf(bundle)).isEmpty();
    }

    @Test
    void emptyAndDamagedDisksAreFilledBeforeANodeLeaves() {
        Bundle bundle = add();
        disks.filesOf(1).clear();
        disks.filesOf(2).put(bundle.name(), new byte[bundle.bytes()]);
        assertThat(disks.on(2).contentOf(bundle)).get().matches(bundle::isMadeOf);

        disks.on(3).gatherOn(List.of(1, 2)).join();

        assertThat(List.of(1, 2))
                .map(node -> disks.filesOf(node).get(bundle.name()))
                .allMatch(bundle::isMadeOf);
    }

    @Test
    void aFileGoesOnlyOnceItHasLongBeenUnlisted() {
        disks.on(1).remove(List.of(add()));
        for (int round = 0; round < Overflow.ROUNDS_UNLISTED; round++) {
            assertThat(disks.filesOf(1)).hasSize(1);
            disks.on(1).tend().join();
        }
        assertThat(disks.filesOf(1)).isEmpty();
    }

    @Test
    void whatARewoundRegistryHasForgottenIsListedAgain() {
        Bundle bundle = add();
        registry.tables.clear();
        disks.filesOf(1).clear();
        disks.filesOf(2).clear();

        for (int round = 0; round < Overflow.ROUNDS_UNLISTED; round++) {
            disks.on(3).tend().join();
        }

        assertThat(disks.on(1).all()).containsExactly(bundle);
        assertThat(List.of(1, 2, 3)).allMatch(node -> disks.filesOf(node).containsKey(bundle.name()));
    }

    @Test
    void onlySoManyRemovalsAreRemembered() {
        Bundle oldest = add();
        disks.on(1)
                .remove(LongStream.range(0, Overflow.MOST_REMOVED)
                        .mapToObj(
                                time -> Bundle.of(Bundle.Kind.DEEDS, Bundle.ALL, new Period(time, 9_999), new byte[1]))
                        .toList());

        disks.on(1).remove(List.of(oldest));

        assertThat(registry.table("overflow")).hasSize(Overflow.MOST_REMOVED).containsKey(oldest.name());
    }

    private Bundle add() {
        disks.on(1)
                .add(
                        Bundle.Kind.DEEDS,
                        Bundle.ALL,
                        List.of("deed"),
                        _ -> new Period(1, 2),
                        text -> text.getBytes(UTF_8));
        return disks.on(1).all().getFirst();
    }
}
