package harborwatch.feeds.live;

import harborwatch.feeds.decode.Recent;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.function.Supplier;

/** Tells a socket's senders apart. Some use a new port for each datagram, so a port counts only once it has been kept to. */
final class UdpSenders<T> {
    private static final int MOST = 4096;
    private static final int KEPT_FROM_DATAGRAMS = 4;

    private final Map<InetSocketAddress, T> byPort = new Recent<>(MOST);
    private final Map<InetAddress, T> byHost = new Recent<>(MOST);
    private final Map<InetSocketAddress, Integer> datagramsOfNewPorts = new Recent<>(MOST / 4);
    private final Supplier<T> newSender;

    UdpSenders(Supplier<T> newSender) {
        this.newSender = newSender;
    }

    T ofDatagramFrom(InetSocketAddress address) {
        T sender = byPort.get(address);
        if (sender == null) {
            sender = byHost.computeIfAbsent(address.getAddress(), _ -> newSender.get());
            if (datagramsOfNewPorts.merge(address, 1, Integer::sum) == KEPT_FROM_DATAGRAMS) {
                datagramsOfNewPorts.remove(address);
                byHost.remove(address.getAddress());
                byPort.put(address, sender);
            }
        }
        return sender;
    }
}
