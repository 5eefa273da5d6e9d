package harborwatch.api.alerts;

import harborwatch.model.alert.Alert;
import harborwatch.model.alert.Priority;
import harborwatch.picture.alerts.AlertPicture;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.InstantSource;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** The whole cluster's open alerts, as this node last knew them. */
public final class AlertMetrics {
    private AlertMetrics() {}

    public static void register(PrometheusRegistry metrics, AlertPicture alerts, InstantSource clock) {
        add(metrics, alerts, "open", "Alerts that are not closed.", List::size);
        add(
                metrics,
                alerts,
                "unacknowledged_seconds",
                "The age of the oldest alert that nobody has acknowledged, or 0.",
                open -> open.stream()
                        .filter(alert -> alert.acknowledged() == null)
                        .mapToDouble(alert -> (clock.millis() - alert.raisedMs()) / 1e3)
                        .max()
                        .orElse(0));
    }

    private static void add(
            PrometheusRegistry metrics,
            AlertPicture alerts,
            String name,
            String help,
            ToDoubleFunction<List<Alert>> value) {
        GaugeWithCallback.builder()
                .name("harborwatch_alerts_" + name)
                .help(help)
                .labelNames("priority")
                .callback(gauge -> {
                    List<Alert> open = alerts.lastKnownOpen();
                    for (Priority priority : Priority.values()) {
                        List<Alert> these = open.stream()
                                .filter(alert -> alert.priority() == priority)
                                .toList();
                        gauge.call(value.applyAsDouble(these), priority.label());
                    }
                })
                .register(metrics);
    }
}
