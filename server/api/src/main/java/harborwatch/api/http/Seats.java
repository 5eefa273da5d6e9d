package harborwatch.api.http;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.BiConsumer;

/**
 * A limited number of places for clients. When all are taken, the token that has most gives one up to a token that has
 * fewer, so nobody can shut the others out. Thread-safe.
 */
final class Seats {
    private final int limit;
    private final Map<Client, String> tokenOf = new HashMap<>();
    /** Each in order of its last request. */
    private final Map<String, SequencedSet<Client>> byToken = new HashMap<>();

    Seats(int limit) {
        this.limit = limit;
    }

    /** Only if one is free. */
    synchronized boolean takeFree(Client client) {
        return tokenOf.size() < limit && take(client);
    }

    /** Keeps or finds a seat under the client's present token. That may cut another client off. */
    synchronized boolean take(Client client) {
        if (client.token().equals(tokenOf.get(client))) {
            Objects.requireNonNull(byToken.get(client.token())).addLast(client);
            return true;
        }
        leave(client);
        if (tokenOf.size() >= limit && !vacateFor(client.token())) {
            return false;
        }
        tokenOf.put(client, client.token());
        byToken.computeIfAbsent(client.token(), _ -> new LinkedHashSet<>()).add(client);
        return true;
    }

    synchronized void leave(Client client) {
        String token = tokenOf.remove(client);
        if (token != null) {
            SequencedSet<Client> clients = Objects.requireNonNull(byToken.get(token));
            clients.remove(client);
            if (clients.isEmpty()) {
                byToken.remove(token);
            }
        }
    }

    synchronized boolean has(Client client) {
        return tokenOf.containsKey(client);
    }

    synchronized int count() {
        return tokenOf.size();
    }

    synchronized void forEachToken(BiConsumer<String, Iterable<Client>> visitor) {
        byToken.forEach(visitor);
    }

    private boolean vacateFor(String token) {
        Map.Entry<String, SequencedSet<Client>> most = byToken.entrySet().stream()
                .max(Comparator.comparingInt(entry -> entry.getValue().size()))
                .orElseThrow();
        SequencedSet<Client> clients = most.getValue();
        SequencedSet<Client> own = byToken.get(token);
        Client leaver;
        if (most.getKey().equals(ClientMemory.NO_TOKEN)) {
            // Also for another without a token, which may be a probe or an officer's browser.
            leaver = clients.getFirst();
        } else if (clients.size() > (own == null ? 0 : own.size()) + 1) {
            leaver = clients.stream().filter(Client::isIdle).findFirst().orElse(clients.getLast());
        } else {
            return false;
        }
        leave(leaver);
        leaver.cut();
        return true;
    }
}
