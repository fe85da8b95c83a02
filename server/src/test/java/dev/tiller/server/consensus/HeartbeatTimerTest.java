package dev.tiller.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.ReplicatorOptions;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import java.lang.reflect.Method;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class HeartbeatTimerTest {
  private final Scheduler scheduler = NodeImpl.TIMER_FACTORY.getRaftScheduler(false, 1, "test");

  @BeforeAll
  static void limitThreadPools() {
    JRaftExtensions.limitThreadPools();
  }

  @AfterEach
  void stopScheduler() {
    scheduler.shutdown();
  }

  @Test
  void backwardStepOfTheWallClockDoesNotDelayAHeartbeat() throws Exception {
    var options = new ReplicatorOptions();
    options.setNode(new NodeImpl("test", new PeerId("leader", 1)));
    options.setPeerId(new PeerId("follower", 2));
    options.setLogManager(new LogManagerImpl());
    options.setTimerManager(scheduler);
    options.setDynamicHeartBeatTimeoutMs(NodeSettings.HEARTBEAT_INTERVAL_MILLIS);
    var replicator = new Replicator(options, new RaftOptions());
    Method startTimer = Replicator.class.getDeclaredMethod("startHeartbeatTimer", long.class);
    startTimer.setAccessible(true);

    long millisBeforeStep = System.currentTimeMillis() + TimeUnit.HOURS.toMillis(1);
    startTimer.invoke(replicator, millisBeforeStep);

    assertThat(replicator)
        .extracting("heartbeatTimer", InstanceOfAssertFactories.type(ScheduledFuture.class))
        .extracting(timer -> timer.getDelay(TimeUnit.MILLISECONDS), InstanceOfAssertFactories.LONG)
        .isLessThanOrEqualTo(NodeSettings.HEARTBEAT_INTERVAL_MILLIS);
  }

  @Test
  void otherTimersKeepTheirDelay() {
    assertThat(scheduler.schedule(() -> {}, 1, TimeUnit.HOURS).getDelay(TimeUnit.MINUTES))
        .isGreaterThan(50);
  }
}
