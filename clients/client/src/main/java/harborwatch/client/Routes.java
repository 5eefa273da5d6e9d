package harborwatch.client;

import harborwatch.model.ByteReader;
import harborwatch.model.CellMap;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Which node works on each position. Only a hint: any node takes any observation, at the cost of one more hop.
 *
 * @param workers a node's id by shard
 * @param addresses by node id
 * @param up the addresses of those that the answering node hears
 * @param clockOffsetMs turns this process's monotonic time into the cluster's, if that heeds deadlines
 */
record Routes(
        CellMap cells, List<Integer> workers, Map<Integer, URI> addresses, List<URI> up, OptionalLong clockOffsetMs) {
    static final int ANY_NODE = 0;
    static final Routes UNKNOWN = new Routes(new CellMap(0, 1), List.of(), Map.of(), List.of(), OptionalLong.empty());

    static Routes parse(byte[] reply, long monotonicMs, UnaryOperator<URI> asGiven) {
        JsonNode json = JsonMapper.shared().readTree(reply);
        var addresses = new HashMap<Integer, URI>();
        var up = new ArrayList<URI>();
        for (JsonNode node : json.path("nodes")) {
            URI address = asGiven.apply(URI.create(node.path("url").asString()));
            addresses.put(node.path("id").asInt(), address);
            if (node.path("up").asBoolean(true)) {
                up.add(address);
            }
        }
        return new Routes(
                CellMap.read(new ByteReader(json.path("cell_map").binaryValue())),
                json.path("workers").valueStream().map(JsonNode::asInt).toList(),
                addresses,
                up,
                json.has("now") ? OptionalLong.of(json.path("now").asLong() - monotonicMs) : OptionalLong.empty());
    }

    int workerOf(int shard) {
        return shard < workers.size() ? workers.get(shard) : ANY_NODE;
    }

    OptionalLong timeAt(long monotonicMs) {
        return clockOffsetMs.isPresent() ? OptionalLong.of(monotonicMs + clockOffsetMs.getAsLong()) : clockOffsetMs;
    }
}
