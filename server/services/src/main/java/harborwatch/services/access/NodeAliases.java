package harborwatch.services.access;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import harborwatch.control.registry.Registry;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The other addresses under which nodes serve the console, by the operator's certificates. A page from one may call any node. */
public record NodeAliases(Registry registry) {
    private static final String TABLE = "node-aliases";

    /** Changes nothing if they are known. A wildcard stands only for the node's own name, since other sites may match it. */
    public CompletableFuture<Void> announce(int node, String url, List<String> certifiedNames) {
        HostAndPort own = HostAndPort.fromString(url.replaceFirst(".*//", ""));
        String label = own.getHost().replaceFirst("\\..*", "");
        String row = certifiedNames.stream()
                .map(name -> name.startsWith("*.") && !InetAddresses.isInetAddress(own.getHost())
                        ? label + name.substring(1)
                        : name)
                .filter(name -> !name.contains("*"))
                .map(name -> "https://" + HostAndPort.fromParts(name, own.getPortOrDefault(443)))
                .collect(Collectors.joining(" "));
        String key = String.valueOf(node);
        return row.equals(registry.table(TABLE).getOrDefault(key, ""))
                ? CompletableFuture.allOf()
                : registry.update(TABLE, Map.of(key, row), Set.of());
    }

    public List<String> urls() {
        return registry.table(TABLE).values().stream()
                .flatMap(Splitter.on(' ').omitEmptyStrings()::splitToStream)
                .toList();
    }
}
