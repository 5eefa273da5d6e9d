package harborwatch.api.people;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SignInRoomTest {
    @Test
    void greedyAddressesLeaveRoomForOthers() {
        var room = new SignInRoom();
        for (int request = 0; request < 800; request++) {
            room.tryToEnter("stranger " + request / 100);
        }
        assertThat(room.tryToEnter("stranger 0")).isFalse();
        for (int officer = 0; officer < 100; officer++) {
            assertThat(room.tryToEnter("desk")).isTrue();
            room.leave("desk");
        }
    }
}
