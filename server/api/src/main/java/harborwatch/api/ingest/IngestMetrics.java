package harborwatch.api.ingest;

import harborwatch.model.Verdict;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Arrays;
import java.util.List;

/** What this node has answered to senders. */
final class IngestMetrics {
    private final List<CounterDataPoint> byVerdict;
    private final Counter requests;
    private final Histogram saveSeconds;

    IngestMetrics(PrometheusRegistry registry, MemoryBudget budget) {
        Counter observations = Counter.builder()
                .withoutExemplars()
                .name("harborwatch_observations_total")
                .help("Observations that this node answered one by one, repeats included.")
                .labelNames("verdict")
                .register(registry);
        byVerdict = Arrays.stream(Verdict.values())
                .map(verdict -> observations.labelValues(verdict.label()))
                .toList();
        requests = Counter.builder()
                .withoutExemplars()
                .name("harborwatch_ingest_requests_total")
                .help("Requests that carried observations, by HTTP status. 429 is overload, 503 an unknown outcome.")
                .labelNames("status")
                .register(registry);
        List.of("200", "429", "503").forEach(requests::initLabelValues);
        saveSeconds = Histogram.builder()
                .withoutExemplars()
                .name("harborwatch_save_seconds")
                .help("From the end of a request's body until its observations are committed.")
                .classicOnly()
                .classicUpperBounds(0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1, 2, 3, 5)
                .register(registry);
        GaugeWithCallback.builder()
                .name("harborwatch_ingest_in_flight_bytes")
                .help("Memory set aside for whole requests that have not been answered.")
                .callback(gauge -> gauge.call((double) budget.used()))
                .register(registry);
    }

    void onAnswered(Verdicts verdicts, long saveMs) {
        byVerdict.get(Verdict.SAVED.ordinal()).inc(verdicts.saved());
        verdicts.refusals()
                .forEach(refusal -> byVerdict.get(refusal.reason().ordinal()).inc(refusal.lines()));
        saveSeconds.observe(saveMs / 1e3);
    }

    void onStatus(int status) {
        requests.labelValues(Integer.toString(status)).inc();
    }
}
