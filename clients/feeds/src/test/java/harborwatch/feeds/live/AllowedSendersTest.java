package harborwatch.feeds.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AllowedSendersTest {
    @ParameterizedTest
    @CsvSource({
        "127.0.0.2, true",
        "172.31.255.1, true",
        "172.32.0.1, false",
        "203.0.113.9, false",
        "::ffff:203.0.113.9, false",
        "fd00::7, true",
        "2001:db8::7, false"
    })
    void theInternetIsShutOutUnlessItIsNamed(String sender, boolean isAdmitted) {
        InetAddress address = InetAddress.ofLiteral(sender);

        assertThat(new AllowedSenders(List.of()).admits(address)).isEqualTo(isAdmitted);
        assertThat(new AllowedSenders(List.of("0.0.0.0/0", "::/0")).admits(address))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"receiver", "10.0.0.0/33", "10.0.0.0/", "10.0.0/8"})
    void whatIsNoNetworkIsRefused(String text) {
        assertThatThrownBy(() -> new AllowedSenders(List.of(text))).hasMessageContaining(text);
    }
}
