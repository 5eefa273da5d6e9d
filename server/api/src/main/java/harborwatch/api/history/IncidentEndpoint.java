package harborwatch.api.history;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import harborwatch.api.alerts.NoteEndpoints;
import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Permits;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.api.zones.ZoneEndpoints;
import harborwatch.control.registry.Registry;
import harborwatch.control.registry.Tables;
import harborwatch.history.History;
import harborwatch.history.Playback;
import harborwatch.history.archive.ArchiveException;
import harborwatch.history.archive.Extent;
import harborwatch.history.gaps.Period;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Bbox;
import harborwatch.model.FormatException;
import harborwatch.model.alert.Alert;
import harborwatch.picture.alerts.AlertSource;
import harborwatch.picture.port.PictureException;
import harborwatch.services.ApiException;
import harborwatch.services.alerts.OldAlerts;
import harborwatch.services.audit.AuditEvent;
import harborwatch.services.audit.AuditStore;
import harborwatch.services.holds.Holds;
import harborwatch.services.incidents.Closures;
import harborwatch.services.incidents.IncidentBundle;
import harborwatch.services.names.NameDirectory;
import harborwatch.services.notes.PastNotes;
import harborwatch.services.zones.Editions;
import harborwatch.services.zones.OrderListing;
import harborwatch.services.zones.Shelf;
import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.InstantSource;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@code GET /v1/incident}: streams an {@link IncidentBundle}. */
public final class IncidentEndpoint implements Endpoints, IncidentBundle.Source {
    private static final Logger LOG = LoggerFactory.getLogger(IncidentEndpoint.class);
    private static final int SLICE_BYTES = 64 << 10;
    /** A second apart, so that a bundle outlasts a takeover. */
    private static final int ATTEMPTS = 10;

    private static final long AUDIT_PATIENCE_S = 20;

    private final History history;
    private final AlertSource alerts;
    private final OldAlerts old;
    private final NameDirectory names;
    private final AuditStore auditEvents;
    private final Holds holds;
    private final Editions editions;
    private final boolean isExercise;
    private final InstantSource clock;
    private final Permits bundles = new Permits(1);

    public IncidentEndpoint(
            History history,
            AlertSource alerts,
            OldAlerts old,
            NameDirectory names,
            AuditStore auditEvents,
            Registry registry,
            Editions editions,
            boolean isExercise,
            InstantSource clock) {
        this.isExercise = isExercise;
        this.history = history;
        this.alerts = alerts;
        this.old = old;
        this.names = names;
        this.auditEvents = auditEvents;
        this.clock = clock;
        this.editions = editions;
        holds = new Holds(registry);
    }

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/incident", Access.HISTORY, this::export);
    }

    @Override
    public boolean isExercise() {
        return isExercise;
    }

    @Override
    public ObservationPage observations(ObservationQuery query) {
        return patiently(() -> history.observations(query));
    }

    @Override
    public Playback playback(Bbox box, long from, long to, long stepMs) {
        return Closures.markedIn(
                patiently(() -> history.playback(box, List.of(), from, to, stepMs)), box, holds.registry());
    }

    @Override
    public IncidentBundle.Alerts alerts(Period span, Predicate<Alert> isWanted, int limit) {
        return patiently(() -> old.openIn(span, isWanted, limit, alerts).thenApply(found -> {
            if (!found.list().missingShards().isEmpty()) {
                throw PictureException.unconfirmed(found.list().missingShards());
            }
            return new IncidentBundle.Alerts(found.list().alerts(), found.gaps());
        }));
    }

    /** A recent incident needs no archive, so audit events that cannot be read are a gap. */
    @Override
    public IncidentBundle.Entered entered(Period span, Predicate<AuditEvent> isWanted) {
        AuditStore.Page page = auditEvents
                .read(span, isWanted)
                .orTimeout(AUDIT_PATIENCE_S, TimeUnit.SECONDS)
                .exceptionally(_ -> new AuditStore.Page(List.of(), span.from(), null))
                .join();
        return new IncidentBundle.Entered(
                page.auditEvents(),
                Streams.concat(
                                new PastNotes(holds.registry()).gap().stream(),
                                Stream.ofNullable(page.droppedUntil()).map(time -> new Period(0, time)),
                                Stream.ofNullable(page.next()).map(time -> new Period(time, span.to())))
                        .toList(),
                NoteEndpoints.allIn(holds.registry()).toList(),
                zone -> ZoneEndpoints.nameOf(holds.registry(), zone));
    }

    @Override
    public Iterator<byte[]> zones(Bbox box) {
        var near = new TreeMap<>(Maps.filterKeys(
                holds.registry().table(Tables.ORDERS), key -> Shelf.ZONES.has(key) && editions.mayMeet(key, box)));
        return new OrderListing(OrderListing.OF_ZONES, near.values(), near.size());
    }

    /** A note too many is better than no bundle while the archive is away. */
    @Override
    public boolean mayHaveBorne(long track, Set<String> identities) {
        return !identities.isEmpty()
                && history.trail(track, OptionalLong.empty(), OptionalLong.empty())
                        .handle((trail, failure) -> failure != null
                                || trail.map(found -> found.track().identity())
                                        .filter(identities::contains)
                                        .isPresent())
                        .join();
    }

    private void export(RoutingContext request) {
        Supplier<ApiException> missing = () -> new ApiException(400, "give from and to");
        var extent = new Extent(
                Params.bbox(request),
                new Period(
                        Params.time(request, "from").orElseThrow(missing),
                        Params.time(request, "to").orElseThrow(missing)));
        Runnable release = bundles.acquire(request);
        Context loop = request.vertx().getOrCreateContext();
        String by = Routes.caller(request).name();
        var written = CompletableFuture.runAsync(
                () -> write(extent, by, new Body(request, loop)), Thread::startVirtualThread);
        Replies.when(
                request,
                written.whenComplete((_, _) -> release.run()),
                _ -> request.response().end());
    }

    private void write(Extent extent, String by, Body body) {
        var bundle = new IncidentBundle(this, extent, Optional.of(names), clock.millis());
        try {
            var out = new BufferedOutputStream(body, SLICE_BYTES);
            bundle.write(out, by, clock.millis(), holds.known());
            out.flush();
        } catch (IOException | RuntimeException e) {
            // By now the client may get only a broken connection.
            LOG.warn("incident-export-failed reason=\"{}\"", e.getMessage());
            throw new CompletionException(e);
        }
    }

    private static <T> T patiently(Supplier<CompletableFuture<T>> read) {
        for (int attempt = 1; ; attempt++) {
            try {
                return read.get().join();
            } catch (CompletionException e) {
                if (attempt == ATTEMPTS
                        || e.getCause() instanceof ArchiveException
                        || e.getCause() instanceof FormatException) {
                    throw e;
                }
                LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
            }
        }
    }

    /** Each write waits until the client has taken it, and fails once the token is revoked. */
    private static final class Body extends OutputStream {
        private final RoutingContext request;
        private final Context loop;

        Body(RoutingContext request, Context loop) {
            this.request = request;
            this.loop = loop;
        }

        @Override
        public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int from, int length) {
            Buffer slice = Buffer.buffer(length).appendBytes(bytes, from, length);
            CompletableFuture.allOf()
                    .thenComposeAsync(
                            _ -> Routes.checkBeforePart(request).thenCompose(_ -> send(slice)),
                            task -> loop.runOnContext(_ -> task.run()))
                    .join();
        }

        private CompletionStage<Void> send(Buffer slice) {
            if (!request.response().headWritten()) {
                request.response().setChunked(true).putHeader(HttpHeaders.CONTENT_TYPE, "application/zip");
            }
            return request.response().write(slice).toCompletionStage();
        }
    }
}
