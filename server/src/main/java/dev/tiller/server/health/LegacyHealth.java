package dev.tiller.server.health;

import dev.tiller.core.state.FeatureLevels;
import dev.tiller.protocol.wire.HealthReport;
import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.protocol.wire.StatusEcho;

/** A server of 0.2.0 has no health reports: it sends and reads their fields in the status. */
public final class LegacyHealth {
  private LegacyHealth() {}

  static HealthReport convertStatus(PeerStatus status) {
    return HealthReport.newBuilder()
        .addAllEchoes(status.getEchoesList())
        .setWriteNanos(status.getWriteNanos())
        .setThreadSlowdown(status.getThreadSlowdown())
        .addAllSilentServerIds(status.getSuspectedServerIdsList())
        .addAllSlowServerIds(status.getSlowServerIdsList())
        // It disregards the reports of its first seconds itself.
        .setUptimeNanos(Long.MAX_VALUE)
        .setIsExcluded(status.getSlowExclusion())
        .setIsUnfitToLead(!status.getUnavailableReason().isEmpty())
        .build();
  }

  public static void describePeers(
      PeerStatus.Builder status, PeerTable peers, HealthView view, long nowNanos) {
    status
        .addAllSuspectedServerIds(view.silentIds())
        .addAllSlowServerIds(view.slowIds())
        .setSlowExclusion(view.isExcluded());
    for (PeerTable.Peer peer : peers.getPeers()) {
      if (peer.status != null
          && peer.status.getSupportedFeatureLevel() < FeatureLevels.HEALTH_REPORTS
          && peer.isResponsive(nowNanos)) {
        status.addEchoes(
            StatusEcho.newBuilder()
                .setServerId(peer.id)
                .setSentNanos(peer.status.getSentNanos() + (nowNanos - peer.statusNanos)));
      }
    }
  }
}
