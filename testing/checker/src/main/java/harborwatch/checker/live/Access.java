package harborwatch.checker.live;

import harborwatch.client.HarborClient;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import javax.net.ssl.SSLContext;

/** How to reach a cluster. */
public record Access(List<URI> nodes, String token, SSLContext tls) {
    /** A client that tries the nodes in order, from the one at {@code index} round. */
    public HarborClient clientFrom(int index) {
        var order = new ArrayList<>(nodes);
        Collections.rotate(order, -index);
        return new HarborClient(order, token, tls);
    }

    @Override
    public String toString() {
        return nodes.toString();
    }
}
