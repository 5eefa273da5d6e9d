package harborwatch.feeds;

import harborwatch.feeds.decode.Decoder;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Skip;
import harborwatch.model.FormatException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The UDP datagrams and Remote ID broadcasts of a pcap or pcapng capture, each dated by its packet. */
final class CaptureDecoder implements Decoder {
    private static final int PCAP_MICROSECONDS = 0xa1b2c3d4;
    private static final int PCAP_NANOSECONDS = 0xa1b23c4d;
    private static final int SECTION_BLOCK = 0x0a0d0d0a;
    private static final int BYTE_ORDER_MAGIC = 0x1a2b3c4d;
    private static final int INTERFACE_BLOCK = 1;
    private static final int PACKET_BLOCK = 6;
    private static final int TIME_RESOLUTION_OPTION = 9;
    private static final int MAX_RECORD_BYTES = 1 << 19;
    private static final int MAX_INTERFACES = 1024;
    private static final Skip BROKEN = Skip.damaged("the capture is cut short or damaged here; the rest is lost");
    private static final Skip BAD_PACKET = Skip.damaged("a packet's header is malformed");

    private record Link(int type, double msPerTick) {}

    private final Decoding out;
    private final Datagrams datagrams;
    private final Supplier<String> place = this::describePacket;
    private final ByteBuffer record = ByteBuffer.allocate(MAX_RECORD_BYTES);
    private long packetNumber;

    CaptureDecoder(Decoding out) {
        this.out = out;
        this.datagrams = new Datagrams(out, null, _ -> {});
    }

    static boolean startsWithHeader(byte[] bytes, int length) {
        int magic = length < 12 ? 0 : ByteBuffer.wrap(bytes).getInt(0);
        if (magic == SECTION_BLOCK) {
            int order = ByteBuffer.wrap(bytes).getInt(8);
            return order == BYTE_ORDER_MAGIC || order == Integer.reverseBytes(BYTE_ORDER_MAGIC);
        }
        return isPcapMagic(magic) || isPcapMagic(Integer.reverseBytes(magic));
    }

    @Override
    public void read(InputStream stream) throws IOException {
        var in = new BufferedInputStream(stream, 1 << 16);
        in.mark(12);
        if (!startsWithHeader(record.array(), in.readNBytes(record.array(), 0, 12))) {
            throw new FormatException("this is not a pcap or pcapng capture");
        }
        in.reset();
        if (!(record.getInt(0) == SECTION_BLOCK ? readBlocks(in) : readPackets(in))) {
            out.skip(BROKEN, () -> "after " + place.get());
        }
    }

    @Override
    public void finish() {
        datagrams.finish();
    }

    /** Reads pcap. Returns false if it does not end cleanly. */
    private boolean readPackets(InputStream in) throws IOException {
        if (!fill(in, 0, 24)) {
            return false;
        }
        if (!isPcapMagic(record.getInt(0))) {
            swapByteOrder();
        }
        int ticksPerMs = record.getInt(0) == PCAP_NANOSECONDS ? 1_000_000 : 1000;
        int linkType = record.getInt(20) & 0xffff;
        while (fill(in, 0, 1)) {
            if (!fill(in, 1, 16) || record.getInt(8) < 0 || !fill(in, 16, 16L + record.getInt(8))) {
                return false;
            }
            long timeMs = Integer.toUnsignedLong(record.getInt(0)) * 1000 + record.getInt(4) / ticksPerMs;
            onPacket(linkType, timeMs, 16, 16 + record.getInt(8));
        }
        return true;
    }

    /** Reads pcapng. Returns false if it does not end cleanly. */
    private boolean readBlocks(InputStream in) throws IOException {
        List<Link> links = new ArrayList<>();
        while (fill(in, 0, 1)) {
            if (!fill(in, 1, 12)) {
                return false;
            }
            if (record.getInt(0) == SECTION_BLOCK) {
                links.clear();
                if (record.getInt(8) != BYTE_ORDER_MAGIC) {
                    swapByteOrder();
                }
            }
            int length = record.getInt(4);
            if (length < 12 || !fill(in, 12, length)) {
                return false;
            }
            if (record.getInt(0) == INTERFACE_BLOCK && links.size() < MAX_INTERFACES) {
                links.add(new Link(record.getChar(8), msPerTick(length - 4)));
            } else if (record.getInt(0) == PACKET_BLOCK) {
                onPacketBlock(links, length);
            }
        }
        return true;
    }

    private double msPerTick(int optionsEnd) {
        for (int at = 16; at + 4 < optionsEnd; at += 4 + (record.getChar(at + 2) + 3) / 4 * 4) {
            if (record.getChar(at) == TIME_RESOLUTION_OPTION) {
                int resolution = record.get(at + 4);
                return 1000 / Math.pow(resolution < 0 ? 2 : 10, resolution & 0x7f);
            }
        }
        return 1e-3;
    }

    private void onPacketBlock(List<Link> links, int length) throws IOException {
        int link = record.getInt(8);
        int captured = record.getInt(20);
        if (link < 0 || link >= links.size() || captured < 0 || captured > length - 32) {
            packetNumber++;
            out.skip(BAD_PACKET, place);
            return;
        }
        long ticks = (long) record.getInt(12) << 32 | Integer.toUnsignedLong(record.getInt(16));
        onPacket(links.get(link).type, (long) (ticks * links.get(link).msPerTick), 28, 28 + captured);
    }

    private void onPacket(int linkType, long timeMs, int from, int to) throws IOException {
        packetNumber++;
        out.setArrival(timeMs);
        Skip skip = RadioPackets.isRadio(linkType)
                ? RadioPackets.decode(linkType, record.array(), from, to, datagrams, place)
                : UdpPackets.decode(linkType, record.array(), from, to, datagrams, place);
        if (skip != null) {
            out.skip(skip, place);
        }
    }

    private String describePacket() {
        return "packet " + packetNumber;
    }

    private boolean fill(InputStream in, int from, long to) throws IOException {
        return to <= MAX_RECORD_BYTES && in.readNBytes(record.array(), from, (int) to - from) == to - from;
    }

    private void swapByteOrder() {
        record.order(record.order().equals(ByteOrder.BIG_ENDIAN) ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN);
    }

    private static boolean isPcapMagic(int magic) {
        return magic == PCAP_MICROSECONDS || magic == PCAP_NANOSECONDS;
    }
}
