package harborwatch.feeds;

import harborwatch.feeds.decode.Skip;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the UDP payload in a captured packet. */
final class UdpPackets {
    private static final int IPV4 = 0x0800;
    private static final int IPV6 = 0x86dd;
    private static final int UDP = 17;
    private static final int UDP_HEADER = 8;
    private static final Skip NOT_UDP = Skip.noPosition("a packet that is not UDP");
    private static final Skip INCOMPLETE = Skip.damaged("a datagram is fragmented, or was not captured whole");

    private UdpPackets() {}

    /** Passes on the datagram of the packet in {@code bytes[from, to)}, or says why not. */
    static @Nullable Skip decode(
            int linkType, byte[] bytes, int from, int to, Datagrams datagrams, Supplier<String> place)
            throws IOException {
        var packet = ByteBuffer.wrap(bytes, 0, to);
        int ip = ipHeader(linkType, packet, from);
        if (ip < 0 || ip + 20 + UDP_HEADER > packet.limit()) {
            return NOT_UDP;
        }
        int version = (packet.get(ip) & 0xff) >> 4;
        if ((version != 4 && version != 6) || packet.get(ip + (version == 4 ? 9 : 6)) != UDP) {
            return NOT_UDP;
        }
        int udp = ip + (version == 4 ? 4 * (packet.get(ip) & 0xf) : 40);
        boolean fragment = version == 4 && (packet.getChar(ip + 6) & 0x3fff) != 0;
        int length = udp + UDP_HEADER > packet.limit() ? 0 : packet.getChar(udp + 4);
        if (fragment || length < UDP_HEADER || udp + length > packet.limit()) {
            return INCOMPLETE;
        }
        long flow =
                (long) packet.getInt(ip + (version == 4 ? 12 : 20)) << 32 | Integer.toUnsignedLong(packet.getInt(udp));
        datagrams.decode(flow, () -> sender(packet, ip, udp), bytes, udp + UDP_HEADER, udp + length, place);
        return null;
    }

    private static InetSocketAddress sender(ByteBuffer packet, int ip, int udp) {
        byte[] address = new byte[packet.get(ip) >> 4 == 4 ? 4 : 16];
        packet.get(ip + (address.length == 4 ? 12 : 8), address);
        try {
            return new InetSocketAddress(InetAddress.getByAddress(address), packet.getChar(udp));
        } catch (UnknownHostException e) {
            throw new IllegalStateException("an address has 4 or 16 bytes", e);
        }
    }

    /** Where the IP header starts, or -1. The link types are those of the tcpdump registry. */
    private static int ipHeader(int linkType, ByteBuffer packet, int from) {
        return switch (linkType) {
            case 0, 108 -> from + 4; // BSD loopback.
            case 1 -> afterEtherType(packet, from + 12, 2);
            case 12, 101, 228, 229 -> from; // Bare IP.
            case 113 -> afterEtherType(packet, from + 14, 2); // Linux "any".
            case 276 -> afterEtherType(packet, from, 20); // Its second version.
            default -> -1;
        };
    }

    private static int afterEtherType(ByteBuffer packet, int from, int distance) {
        for (int at = from; at + 2 <= packet.limit(); at += 4) {
            int type = packet.getChar(at);
            boolean vlanTag = type == 0x8100 || type == 0x88a8;
            if (!vlanTag) {
                return type == IPV4 || type == IPV6 ? at + distance : -1;
            }
        }
        return -1;
    }
}
