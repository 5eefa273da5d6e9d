package harborwatch.api.access;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.testing.KnownBug;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class SignInRoomTest {
    @Test
    void greedyAddressesLeaveRoomForOthers() {
        var room = new SignInRoom();
        for (int request = 0; request < 800; request++) {
            var _ = room.enter("stranger " + request / 100);
        }
        assertThat(room.enter("stranger 0")).isNotDone();
        for (int officer = 0; officer < 100; officer++) {
            assertThat(room.enter("desk")).isCompleted();
            room.leave("desk");
        }
    }

    @Test
    void whoeverSharesAStrangersAddressGetsATurn() {
        assertThat(turnBehind(60)).isCompleted();
    }

    @Test
    @KnownBug("sign-in-flood-delays-its-own-address")
    void soTheyDoInTimeHoweverManyConnectionsItHas() {
        assertThat(turnBehind(5_000)).isCompleted();
    }

    /** After the 20 s for which a console waits, with a provider that takes 200 ms. */
    private static CompletableFuture<Void> turnBehind(int connections) {
        var room = new SignInRoom();
        for (int each = 0; each < connections; each++) {
            var _ = room.enter("proxy");
        }
        room.enter("proxy").cancel(false);
        CompletableFuture<Void> officer = room.enter("proxy");
        for (int answer = 0; answer < 1_300; answer++) {
            room.leave("proxy");
            var _ = room.enter("proxy");
        }
        return officer;
    }
}
