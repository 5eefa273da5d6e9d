package harborwatch.feeds;

import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.drone.RemoteIdDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the Remote ID broadcast in a captured Wi-Fi or Bluetooth packet. */
final class RadioPackets {
    // The link types of the tcpdump registry.
    private static final int WIFI = 105;
    private static final int RADIOTAP = 127;
    private static final int HCI = 187;
    private static final int HCI_WITH_DIRECTION = 201;
    private static final int BLUETOOTH = 251;
    private static final int LINUX_MONITOR = 254;
    private static final int BLUETOOTH_WITH_RADIO = 256;
    private static final int NORDIC_SNIFFER = 272;

    private static final int ADDRESS_BYTES = 6;
    /** Any packet with a message is longer, so the headers can be read without further checks. */
    private static final int SHORTEST = 34;

    private static final Skip OTHER = Skip.noPosition("a Wi-Fi or Bluetooth packet without Remote ID");
    private static final Skip CORRUPT = Skip.damaged("the receiver marks a Remote ID packet as corrupt");

    /** Bytes that announce a broadcast, and how many more lie before its first message. The last is a counter. */
    private record Mark(byte[] bytes, int gap) {
        Mark(String hex, int gap) {
            this(HexFormat.of().parseHex(hex), gap);
        }
    }

    /** A beacon's element under the standard's or Parrot's number, and the service of Wi-Fi Aware. */
    private static final List<Mark> WIFI_MARKS =
            List.of(new Mark("fa0bbc0d", 1), new Mark("903ae60d", 1), new Mark("8869199d9209", 5));

    private static final List<Mark> BLUETOOTH_MARKS = List.of(new Mark("16faff0d", 1));

    private RadioPackets() {}

    static boolean isRadio(int linkType) {
        return switch (linkType) {
            case WIFI,
                    RADIOTAP,
                    HCI,
                    HCI_WITH_DIRECTION,
                    BLUETOOTH,
                    LINUX_MONITOR,
                    BLUETOOTH_WITH_RADIO,
                    NORDIC_SNIFFER -> true;
            default -> false;
        };
    }

    /** Passes on the broadcast of the packet in {@code bytes[from, to)}, or says why not. */
    static @Nullable Skip decode(
            int linkType, byte[] bytes, int from, int to, Datagrams datagrams, Supplier<String> place)
            throws IOException {
        ByteBuffer packet = ByteBuffer.wrap(bytes, from, to - from).slice().order(ByteOrder.LITTLE_ENDIAN);
        int address = to - from < SHORTEST ? -1 : addressAt(linkType, packet);
        if (address < 0) {
            return OTHER;
        }
        for (int at = from + address + ADDRESS_BYTES; at < to; at++) {
            for (Mark mark : linkType == WIFI || linkType == RADIOTAP ? WIFI_MARKS : BLUETOOTH_MARKS) {
                int size = mark.bytes.length;
                int first = at + size + mark.gap;
                int length = first + 3 <= to && Arrays.equals(bytes, at, at + size, mark.bytes, 0, size)
                        ? RemoteIdDecoder.length(bytes, first)
                        : 0;
                if (length > 0 && isCorrupt(linkType, packet)) {
                    return CORRUPT;
                } else if (length > 0) {
                    String transmitter =
                            HexFormat.of().formatHex(bytes, from + address, from + address + ADDRESS_BYTES);
                    datagrams.decode(Format.REMOTE_ID, transmitter, bytes, first, Math.min(to, first + length), place);
                    return null;
                }
            }
        }
        return OTHER;
    }

    /** Where the transmitter's address is. */
    private static int addressAt(int linkType, ByteBuffer packet) {
        return switch (linkType) {
            case WIFI -> 10;
            case RADIOTAP -> packet.getChar(2) + 10;
            case HCI -> inReport(packet, 1);
            case HCI_WITH_DIRECTION -> inReport(packet, 5);
            case LINUX_MONITOR -> inReport(packet, 4);
            case BLUETOOTH -> inAdvertisement(packet, 4);
            // The long-range coding puts one more byte after the access address.
            case BLUETOOTH_WITH_RADIO -> inAdvertisement(packet, packet.getChar(8) >> 14 == 2 ? 15 : 14);
            case NORDIC_SNIFFER -> inAdvertisement(packet, (packet.get(8) >> 4 & 7) == 2 ? 22 : 21);
            default -> -1;
        };
    }

    /** A controller's event, in which an extended report has a longer type. */
    private static int inReport(ByteBuffer packet, int event) {
        return event + (packet.get(event + 2) == 0x0d ? 7 : 6);
    }

    /** An extended advertisement has a header of its own before the address. */
    private static int inAdvertisement(ByteBuffer packet, int header) {
        return header + ((packet.get(header) & 0xf) == 7 ? 4 : 2);
    }

    private static boolean isCorrupt(int linkType, ByteBuffer packet) {
        return switch (linkType) {
            case RADIOTAP -> (radiotapFlags(packet) & 0x40) != 0;
            case BLUETOOTH_WITH_RADIO -> (packet.getChar(8) & 0x0c00) == 0x0400;
            case NORDIC_SNIFFER -> (packet.get(8) & 1) == 0;
            default -> false;
        };
    }

    /** They follow the words that say which fields are present, and an aligned timer if there is one. */
    private static int radiotapFlags(ByteBuffer packet) {
        int present = packet.getInt(4);
        int at = 8;
        while (at + 4 <= packet.limit() && packet.getInt(at - 4) < 0) {
            at += 4;
        }
        at = (present & 1) == 0 ? at : (at + 7) / 8 * 8 + 8;
        return (present & 2) == 0 || at >= packet.limit() ? 0 : packet.get(at);
    }
}
