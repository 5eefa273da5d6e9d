package harborwatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.control.registry.Tables;
import harborwatch.control.state.Change;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.Entry;
import harborwatch.control.state.Leaps;
import harborwatch.control.topology.Topology;
import harborwatch.model.Bbox;
import harborwatch.model.CellMap;
import harborwatch.model.Levels;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StateKeeperTest {
    private static final ClusterState ISSUED =
            edited(ClusterState.initial(Topology.empty(new CellMap(9, 1))), Tables.TOKENS, "hash", "grant");
    private static final ClusterState REVOKED = edited(ISSUED, Tables.TOKENS, "hash", "!grant");

    private final StateFile file;

    StateKeeperTest(@TempDir Path folder) {
        file = new StateFile(folder, "node 1", Levels.OWN);
    }

    @Test
    void namesWaitTheirTurnButARevocationIsSavedAtOnce() throws IOException {
        var keeper = new StateKeeper(file, ISSUED, () -> 0);
        ClusterState large = edited(ISSUED, "names", "ship", "x".repeat(100_000));
        ClusterState renamed = edited(large, "names", "boat", "");
        keeper.saveIfDue(large);
        keeper.saveIfDue(renamed);
        assertThat(saved().version()).isEqualTo(large.version());

        keeper.saveIfDue(edited(renamed, Tables.TOKENS, "hash", "!grant"));
        assertThat(saved().table(Tables.TOKENS)).isEqualTo(REVOKED.table(Tables.TOKENS));
    }

    @Test
    void revocationsThatARewoundControllerLacksAreKeptUntilItHasThemAgain() throws IOException {
        ClusterState own = edited(REVOKED, Tables.REVOKED_FOUNDING_TOKENS, "founder", "");
        file.save(own);
        var keeper = new StateKeeper(file, own, () -> 0);
        var resumed = new ClusterState(1L << 40, ISSUED.topology(), ISSUED.tables());
        keeper.save(resumed);
        assertThat(saved().version()).isEqualTo(own.version());

        List<Change.TableEdit> missing = keeper.revocationsMissingFrom(resumed);
        for (Change edit : missing) {
            resumed = resumed.after(new Entry(resumed.version(), edit));
        }
        keeper.save(resumed);
        assertThat(saved().version()).isEqualTo(resumed.version());
        assertThat(saved().tables()).isEqualTo(own.tables());
    }

    @Test
    void aSignOutThatARewoundControllerLacksIsGivenToItAgain() {
        var session = new Grant("session", "officer", Role.OFFICER, List.of(), 1, 2, Bbox.WORLD, List.of(), true);
        ClusterState signedIn = edited(ISSUED, Tables.TOKENS, session.hash(), session.encode());
        ClusterState signedOut = signedIn.after(
                new Entry(signedIn.version(), new Change.TableEdit(Tables.TOKENS, Map.of(), Set.of(session.hash()))));

        signedOut = edited(signedOut, Tables.ENDED_SESSIONS, session.hash(), "1");

        var resumed = new ClusterState(1L << 40, signedIn.topology(), signedIn.tables());
        assertThat(new StateKeeper(file, signedOut, () -> 0).revocationsMissingFrom(resumed))
                .isNotEmpty();
    }

    @Test
    void soIsASignOutWhoseMarkIsGone() {
        ClusterState oldDisk = signedIn(signedIn(new Leaps(ISSUED).to(1L << 30), "left"), "stayed");
        ClusterState own = oldDisk.after(
                new Entry(oldDisk.version(), new Change.TableEdit(Tables.TOKENS, Map.of(), Set.of("left"))));
        var keeper = new StateKeeper(file, own, () -> 0);

        assertThat(keeper.revocationsMissingFrom(signedIn(new Leaps(oldDisk).to(1L << 40), "came since")))
                .containsExactly(new Change.TableEdit(Tables.TOKENS, Map.of(), Set.of("left")));
        assertThat(keeper.revocationsMissingFrom(new Leaps(signedIn(own, "came while it was away")).to(1L << 40)))
                .isEmpty();
    }

    private static ClusterState signedIn(ClusterState state, String hash) {
        String row =
                "{'vouched_ms':1,'start':{'page':'/','leap':%d}}".formatted(Leaps.lastIn(state.table(Tables.LEAPS)));
        return edited(edited(state, "sessions", hash, row.replace('\'', '"')), Tables.TOKENS, hash, "grant");
    }

    private ClusterState saved() throws IOException {
        return file.open().orElseThrow();
    }

    private static ClusterState edited(ClusterState state, String table, String key, String value) {
        return state.after(new Entry(state.version(), new Change.TableEdit(table, Map.of(key, value), Set.of())));
    }
}
