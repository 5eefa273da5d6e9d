package harborwatch.node.link;

import harborwatch.model.FormatException;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host and a port, written {@code host:port}, or {@code [host]:port} for an IPv6 address. */
public record Address(String host, int port) {
    private static final Pattern FORM = Pattern.compile("(?:([\\w.-]+)|\\[([0-9a-fA-F:.]+)]):([0-9]{1,5})");

    public static Address parse(String text) {
        Matcher match = FORM.matcher(text);
        int port = match.matches() ? Integer.parseInt(match.group(3)) : 0;
        if (port < 1 || port > 65535) {
            throw new FormatException("'" + text + "' is not host:port, with a port from 1 to 65535");
        }
        return new Address(match.group(1) != null ? match.group(1) : match.group(2), port);
    }

    /** Whether the host is meant for this machine alone. */
    public boolean isLoopbackByName() {
        return host.matches("localhost|::1|127\\.[0-9.]+");
    }

    /** Looks the host up, which can block. */
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
