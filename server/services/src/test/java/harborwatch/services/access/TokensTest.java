package harborwatch.services.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.control.registry.Tables;
import harborwatch.services.ApiException;
import harborwatch.services.fakes.FakeNode;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class TokensTest {
    private static final String LOST = Tokens.hash("lost");
    private static final String NEW = Tokens.hash("new");

    private final FakeNode cluster = new FakeNode();
    private boolean hadData = true;
    private long clusterTimeMs;

    @Test
    void aReplacedFoundingTokenComesBackWithNoOldFile() {
        start(1, LOST);
        Tokens notYetRestarted = start(2, LOST);
        Tokens edited = start(1, NEW);
        Tokens added = start(4, LOST);
        Tokens reinstalled = start(1, LOST);

        assertThat(List.of(notYetRestarted, edited, added, reinstalled))
                .allMatch(node -> node.isValid(NEW) && !node.isValid(LOST) && node.withHash(LOST) == null);
    }

    @Test
    void aNewNodesFileDoesNotChangeTheFoundingToken() {
        start(1, NEW);
        Tokens added = start(4, LOST);

        assertThat(added.all()).map(Grant::hash).containsExactly(NEW);
    }

    /** The token was replaced under an earlier release, so the cluster never knew the lost one. */
    @Test
    void anOldFileOnANewDiskDoesNotChangeTheFoundingToken() {
        start(1, NEW);
        hadData = false;
        assertThat(start(1, LOST).all()).map(Grant::hash).containsExactly(NEW);
        hadData = true;
        assertThat(start(1, LOST).all()).map(Grant::hash).containsExactly(NEW);
    }

    @Test
    void expiryGoesByTheClustersTimeWhateverThisMachinesIs() {
        Tokens tokens = start(1, NEW);
        for (long expiresAt : List.of(1000L, Long.MAX_VALUE / 2)) {
            var grant = new Grant(LOST, "n", Role.OFFICER, List.of(), 0, expiresAt);
            clusterTimeMs = expiresAt - 1;
            assertThat(tokens.hasExpired(grant)).isFalse();
            clusterTimeMs = expiresAt;
            assertThat(tokens.hasExpired(grant)).isTrue();
        }
    }

    @Test
    void aRequestThatItsCallersRevocationOvertakesIsRefused() {
        Tokens tokens = start(1, NEW);
        tokens.add(admin(0)).join();
        tokens.add(admin(1)).join();

        for (Grant caller : List.of(admin(0), tokens.all().getFirst())) {
            tokens.revoke(caller).join();
            assertThat(tokens.add(admin(2), caller)).isCompletedExceptionally();
            assertThat(tokens.revoke(admin(1), caller)).isCompletedExceptionally();
        }
        assertThat(tokens.all()).containsExactly(admin(1));
    }

    @Test
    void aRestoreRevivesNoTokenThatWasRevokedHere() {
        Tokens tokens = start(1, NEW);
        tokens.add(admin(0)).join();
        Map<String, String> backup = tokens.encodeAll();
        tokens.revoke(admin(0)).join();
        tokens.addAll(backup, false).join();

        assertThat(tokens.isValid(admin(0).hash())).isFalse();
    }

    @Test
    void norOneThatAnOldReleaseRevokedByForgettingIt() {
        Tokens tokens = start(1, NEW);
        tokens.add(admin(1)).join();
        Map<String, String> kept = tokens.encodeAll();
        var backup = new HashMap<>(kept);
        backup.put(admin(0).hash(), admin(0).encode());

        assertThatThrownBy(() -> tokens.addAll(backup, true).join())
                .isInstanceOf(ApiException.class)
                .hasMessageEndingWith(": " + admin(0).id());
        tokens.addAll(kept, true).join();
        assertThat(tokens.encodeAll()).isEqualTo(kept);
    }

    @Test
    void endedSessionsLeaveABoundedNumberOfMarks() {
        Tokens tokens = start(1, NEW);
        for (int session = 0; session <= 1010; session++) {
            tokens.endSession("session-" + session).join();
        }

        assertThat(cluster.table(Tables.ENDED_SESSIONS)).hasSize(1000).containsKey("session-1010");
    }

    @Test
    void aTokenThatIsAddedAgainStaysRevoked() {
        Tokens tokens = start(1, NEW);
        tokens.add(admin(0)).join();
        tokens.revoke(admin(0)).join();

        assertThat(tokens.add(admin(0))).isCompletedExceptionally();
        assertThat(tokens.isValid(admin(0).hash())).isFalse();
    }

    @Test
    void revokedTokensDoNotFillTheRegistry() {
        Tokens tokens = start(1, NEW);
        for (int i = 0; i < 1010; i++) {
            tokens.add(admin(i)).join();
            tokens.revoke(admin(i)).join();
        }

        assertThat(cluster.table(Tables.TOKENS)).hasSize(1000);
        assertThat(tokens.all()).hasSize(1);
        assertThatThrownBy(() -> tokens.addAll(Map.of(admin(0).hash(), admin(0).encode()), false)
                        .join())
                .isInstanceOf(ApiException.class);
    }

    private Tokens start(int node, String hashInFile) {
        var founding = new FoundingToken(node, hashInFile, hadData, cluster);
        founding.record().join();
        return new Tokens(founding, cluster, () -> Instant.ofEpochMilli(clusterTimeMs));
    }

    private static Grant admin(int number) {
        return new Grant(Tokens.hash("admin " + number), "admin", Role.ADMIN, List.of(), 1L + number);
    }
}
