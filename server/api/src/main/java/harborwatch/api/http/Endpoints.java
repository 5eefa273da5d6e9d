package harborwatch.api.http;

/** A group of endpoints. Handlers run on several event loops at once, and must not block. */
public interface Endpoints {
    void addTo(Routes routes);
}
