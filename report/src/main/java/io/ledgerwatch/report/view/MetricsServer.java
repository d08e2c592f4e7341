package io.ledgerwatch.report.view;

import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.View;
import io.prometheus.metrics.exporter.httpserver.HTTPServer;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.net.InetAddress;

/** Serves a run's metrics at {@code /metrics}, on loopback only. */
public final class MetricsServer implements View, AutoCloseable {
  private final HTTPServer server;
  private volatile MetricSnapshots latest = MetricSnapshots.of();

  /** Listens on this port, or on a free one if it is 0. */
  public MetricsServer(int port) throws IOException {
    PrometheusRegistry registry = new PrometheusRegistry();
    registry.register((MultiCollector) () -> latest);
    server =
        HTTPServer.builder()
            .inetAddress(InetAddress.getLoopbackAddress())
            .port(port)
            .registry(registry)
            .buildAndStart();
  }

  public int port() {
    return server.getPort();
  }

  @Override
  public void show(Report report) {
    latest = Metrics.of(report);
  }

  @Override
  public void close() {
    server.close();
  }
}
