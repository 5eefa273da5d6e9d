package harborwatch.feeds.live;

import harborwatch.feeds.decode.Recent;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Tells a socket's senders apart. Some use a new port for each datagram, so a port counts only once it has been kept to. */
final class UdpSenders<T> {
    private static final int MOST = 4096;
    private static final int KEPT_FROM_DATAGRAMS = 4;
    /** A host with so many ports that it has not kept to is taken to change them. */
    private static final int CHANGING_FROM_PORTS = 8;

    private final Map<InetSocketAddress, T> byPort = new Recent<>(MOST);
    private final Map<InetAddress, Host> byHost = new Recent<>(MOST);
    private final Map<InetSocketAddress, Integer> datagramsOfNewPorts = new Recent<>(MOST / 4);
    private final Supplier<T> newSender;
    private final Consumer<T> onNewcomer;

    private final class Host {
        final T sender = newSender.get();
        long ports;
    }

    /** {@code onNewcomer} is told of a sender whose next datagram may be another's first. */
    UdpSenders(Supplier<T> newSender, Consumer<T> onNewcomer) {
        this.newSender = newSender;
        this.onNewcomer = onNewcomer;
    }

    /** Whether it is too soon to say if that port is one more of a sender that changes them, or a new sender's. */
    boolean isInDoubt(InetSocketAddress address) {
        Host host = byHost.get(address.getAddress());
        return host != null && host.ports >= CHANGING_FROM_PORTS && !byPort.containsKey(address);
    }

    /** For a datagram that has been counted. */
    T of(InetSocketAddress address) {
        T sender = byPort.get(address);
        return sender != null ? sender : hostOf(address).sender;
    }

    private Host hostOf(InetSocketAddress address) {
        return byHost.computeIfAbsent(address.getAddress(), _ -> new Host());
    }

    /** Counts it. */
    T ofDatagramFrom(InetSocketAddress address) {
        T sender = byPort.get(address);
        if (sender != null) {
            return sender;
        }
        Host host = hostOf(address);
        int datagrams = datagramsOfNewPorts.merge(address, 1, Integer::sum);
        if (datagrams == 1 && ++host.ports < CHANGING_FROM_PORTS) {
            onNewcomer.accept(host.sender);
        }
        if (datagrams < KEPT_FROM_DATAGRAMS) {
            return host.sender;
        }
        datagramsOfNewPorts.remove(address);
        sender = host.ports < CHANGING_FROM_PORTS ? host.sender : newSender.get();
        if (sender.equals(host.sender)) {
            byHost.remove(address.getAddress());
        }
        byPort.put(address, sender);
        return sender;
    }
}
