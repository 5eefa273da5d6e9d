package harborwatch.api.http;

import harborwatch.services.ApiException;
import harborwatch.services.access.Tokens;
import io.netty.channel.ChannelHandlerContext;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.ext.web.RoutingContext;

/** Holds the number of connections to a limit. One past it lives just long enough to show its token, or be told why. */
final class Connections {
    private static final long GRACE_MS = 2_000;

    private final int limit;
    private final ClientMemory memory;
    private final HttpServerOptions options;
    private final Seats seats;

    Connections(int limit, ClientMemory memory, HttpServerOptions options) {
        this.limit = limit;
        this.memory = memory;
        this.options = options;
        seats = new Seats(limit);
    }

    void onConnection(HttpConnection connection) {
        var client = new Client(connection, memory);
        ChannelHandlerContext context = Client.contextOf(connection);
        HeadDecoder.install(context.pipeline(), options);
        context.pipeline().addBefore(context.name(), "client", client);
        connection.closeHandler(_ -> seats.leave(client));
        if (!seats.takeFree(client)) {
            Vertx.currentContext().owner().setTimer(GRACE_MS, _ -> {
                if (!seats.has(client)) {
                    client.cut();
                }
            });
        }
    }

    /** For each request, once its token is known. */
    void admit(RoutingContext request) {
        if (request.response().closed()) {
            return;
        }
        if (!seats.take(Client.of(request))) {
            request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
            throw new ApiException(429, "this node serves its limit of " + limit + " connections; use another");
        }
        request.next();
    }

    /** Ends the streams and the long replies of revoked tokens, also those that have nothing to send. */
    void cutRevoked(Tokens tokens) {
        seats.forEachToken((token, clients) -> {
            if (!token.equals(ClientMemory.NO_TOKEN) && !tokens.isValid(token)) {
                clients.forEach(client -> client.cutIfReadingAs(token));
            }
        });
    }

    int count() {
        return seats.count();
    }
}
