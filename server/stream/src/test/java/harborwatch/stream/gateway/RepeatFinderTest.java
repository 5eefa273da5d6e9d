package harborwatch.stream.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.CellMap;
import harborwatch.model.Cells;
import harborwatch.model.ObservationIds;
import harborwatch.model.Thinning;
import harborwatch.stream.cluster.Directory.Leader;
import harborwatch.stream.cluster.SoleNodeDirectory;
import harborwatch.stream.message.Message.Answered;
import harborwatch.stream.message.Message.Submit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whom a router asks whether ids are saved. */
class RepeatFinderTest {
    private static final int SHARDS = 100;
    private static final CellMap CELLS = new CellMap(9, SHARDS);
    private static final long HERE = Cells.leafAt(390_000_000, 230_000_000);
    private static final long THERE = Cells.leafAt(400_000_000, 240_000_000);

    private final List<Submit> sent = new ArrayList<>();
    private long nowMs;
    private final Router router = new Router(
            1,
            new SoleNodeDirectory(CELLS, SHARDS, () -> new Leader(1, 5)),
            (_, message) -> {
                if (message instanceof Submit submit) {
                    sent.add(submit);
                }
            },
            () -> nowMs * 1_000_000,
            0);

    @Test
    void onlyTheOwnerIsAskedAndAnotherShardsSilenceHoldsUpOnlyItsOwn() {
        CompletableFuture<ObservationIds> there = router.savedAmong(idAt(2, THERE));
        CompletableFuture<ObservationIds> here = router.savedAmong(idAt(1, HERE));
        assertThat(sent).map(Submit::shard).containsExactly(CELLS.ownerOf(THERE), CELLS.ownerOf(HERE));

        answer(sent.getLast(), true);
        assertThat(here.resultNow().contains("radar", 1)).isTrue();

        nowMs += 4_000;
        router.poll();
        assertThat(there.exceptionNow()).isInstanceOf(UnavailableException.class);
    }

    @Test
    void aShardThatHasGivenAnAreaAwayNamesItsOwnerWhoIsAskedOnce() {
        int before = CELLS.ownerOf(HERE);
        int after = (before + 1) % SHARDS;
        CompletableFuture<ObservationIds> saved = router.savedAmong(idAt(1, HERE));

        answer(sent.getLast(), false, after);
        assertThat(saved).isNotDone();
        answer(sent.getLast(), true, before);

        assertThat(sent).map(Submit::shard).containsExactly(before, after);
        assertThat(saved.resultNow().contains("radar", 1)).isTrue();
    }

    /** An answer that was asked for earlier could miss what has been saved since. */
    @Test
    void searchesThatComeWhileAQuestionIsOpenShareTheNext() {
        var _ = router.savedAmong(idAt(0, HERE));
        List<CompletableFuture<ObservationIds>> later = IntStream.range(1, 100)
                .mapToObj(seq -> router.savedAmong(idAt(seq, HERE)))
                .toList();
        assertThat(sent).hasSize(1);

        answer(sent.getFirst(), true);
        assertThat(later).noneMatch(CompletableFuture::isDone);
        answer(sent.getLast(), true);

        assertThat(sent).hasSize(2);
        assertThat(IntStream.range(1, 100))
                .allMatch(seq -> later.get(seq - 1).resultNow().contains("radar", seq));
    }

    @Test
    void idsThatNameNoAreaAreSoughtEverywhere() {
        var ids = new ObservationIds();
        ids.add("radar", 1);
        var _ = router.savedAmong(ids);

        assertThat(sent).hasSize(SHARDS);
    }

    @Test
    void aSmallClusterIsAskedWholeOnlyWhileAllItsShardsAnswer() {
        var small = new Router(
                1,
                new SoleNodeDirectory(new CellMap(9, 3), 3),
                (_, message) -> sent.add((Submit) message),
                () -> nowMs * 1_000_000,
                0);
        assertThat(router.needsAreas()).isTrue();
        assertThat(small.needsAreas()).isFalse();
        var ids = new ObservationIds();
        ids.add("radar", 1);

        CompletableFuture<ObservationIds> saved = small.savedAmong(ids);
        for (Submit question : sent.subList(1, 3)) {
            small.receive(new Answered(question.requestId(), 1, 0, Thinning.NONE, new int[0], new int[0], ids));
        }
        nowMs += 4_000;
        small.poll();

        assertThat(saved).isCompletedExceptionally();
        assertThat(small.needsAreas()).isTrue();
    }

    private void answer(Submit question, boolean hasThem, int... otherOwners) {
        int[] areas = IntStream.of(otherOwners).map(_ -> Thinning.areaOf(HERE)).toArray();
        int[] owners = IntStream.of(otherOwners).map(Answered::redirectTo).toArray();
        ObservationIds found = hasThem ? question.sought() : new ObservationIds();
        router.receive(new Answered(question.requestId(), 1, 0, Thinning.NONE, areas, owners, found));
    }

    private static ObservationIds idAt(long seq, long leaf) {
        var ids = new ObservationIds();
        ids.add("radar", seq);
        ids.addArea(Thinning.areaOf(leaf));
        return ids;
    }
}
