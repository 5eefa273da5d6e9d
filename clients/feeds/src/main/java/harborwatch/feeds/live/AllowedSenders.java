package harborwatch.feeds.live;

import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.RateLimiter;
import harborwatch.model.FormatException;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Who may send to a feed's listening sockets. Sensors' formats carry no token, so whoever is let in can invent a ship, or cancel
 * her call of distress, under the feed's own. Thread-safe.
 */
public final class AllowedSenders {
    private static final Logger log = LoggerFactory.getLogger(AllowedSenders.class);

    /** Those that the Internet does not route. */
    private static final List<String> PRIVATE_NETWORKS = List.of(
            "127.0.0.0/8",
            "10.0.0.0/8",
            "172.16.0.0/12",
            "192.168.0.0/16",
            "100.64.0.0/10",
            "169.254.0.0/16",
            "::1",
            "fc00::/7",
            "fe80::/10");

    private static final double WARNINGS_A_SECOND = 0.2;

    private record Network(InetAddress first, int bits) {
        static Network parse(String text) {
            String[] parts = text.strip().split("/", 2);
            if (InetAddresses.isInetAddress(parts[0]) && (parts.length == 1 || parts[1].matches("\\d{1,3}"))) {
                InetAddress address = InetAddresses.forString(parts[0]);
                int most = Byte.SIZE * address.getAddress().length;
                int bits = parts.length == 1 ? most : Integer.parseInt(parts[1]);
                if (bits <= most) {
                    return new Network(address, bits);
                }
            }
            throw new FormatException("--from " + text + " is not an address or a network, such as 192.0.2.0/24");
        }

        boolean contains(byte[] address) {
            byte[] own = first.getAddress();
            int whole = bits / Byte.SIZE;
            int rest = bits % Byte.SIZE;
            return own.length == address.length
                    && Arrays.equals(own, 0, whole, address, 0, whole)
                    && (rest == 0 || ((own[whole] ^ address[whole]) & 0xff) >> (Byte.SIZE - rest) == 0);
        }
    }

    private final List<Network> networks;
    private final RateLimiter warnings = RateLimiter.create(WARNINGS_A_SECOND);

    /** With none named, all private networks are allowed. */
    public AllowedSenders(List<String> named) {
        networks = (named.isEmpty() ? PRIVATE_NETWORKS : named)
                .stream().map(Network::parse).toList();
    }

    boolean admits(InetAddress sender) {
        byte[] address = sender.getAddress();
        for (Network network : networks) {
            if (network.contains(address)) {
                return true;
            }
        }
        if (warnings.tryAcquire()) {
            log.warn(
                    "sender-refused peer={} detail=\"if it is one of your sensors, name it with --from\"",
                    sender.getHostAddress());
        }
        return false;
    }
}
