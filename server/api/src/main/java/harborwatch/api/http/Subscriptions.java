package harborwatch.api.http;

import harborwatch.services.ApiException;
import harborwatch.services.access.Tokens;
import io.vertx.ext.web.RoutingContext;
import java.util.ArrayList;
import java.util.List;

/** Holds the number of endless replies to a limit. */
final class Subscriptions {
    private final Tokens tokens;
    private final int limit;
    private final Seats seats;

    Subscriptions(Tokens tokens, int limit) {
        this.tokens = tokens;
        this.limit = limit;
        seats = new Seats(limit);
    }

    Outlet open(RoutingContext request) {
        Client client = Client.of(request);
        if (!seats.take(client)) {
            throw new ApiException(429, "this node serves its limit of " + limit + " subscriptions; use another");
        }
        request.addEndHandler(_ -> seats.leave(client));
        // The token may have been revoked since it was checked.
        if (!tokens.isValid(client.token())) {
            client.cut();
        }
        return new Outlet(request, tokens);
    }

    List<Client> clients() {
        var all = new ArrayList<Client>();
        seats.forEachToken((_, clients) -> clients.forEach(all::add));
        return all;
    }

    int count() {
        return seats.count();
    }
}
