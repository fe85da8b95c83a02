package dev.tiller.server.consensus;

import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.core.TimerManager;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.JRaftSignalHandler;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.DefaultTimer;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The process-wide service providers that JRaft loads from META-INF/services. */
public final class JRaftExtensions {
  /** The client of the node that the current thread initializes. */
  static final ScopedValue<RpcClient> RPC_CLIENT = ScopedValue.newInstance();

  private JRaftExtensions() {}

  /** Must run before JRaft's classes initialize, because they size their shared pools by core. */
  static void limitThreadPools() {
    System.getProperties().putIfAbsent("jraft.available_processors", "2");
    System.getProperties().putIfAbsent("jraft.append.entries.threads.send", "1");
    System.getProperties().putIfAbsent("jraft.max.append.entries.tasks.per.thread", "16");
  }

  /** Replaces Bolt. Inbound requests bypass JRaft's processors, so there is no RPC server. */
  @SPI(priority = 10)
  public static final class RpcFactory implements RaftRpcFactory {
    @Override
    public void registerProtobufSerializer(String className, Object... arguments) {}

    @Override
    public RpcClient createRpcClient(@Nullable ConfigHelper<RpcClient> helper) {
      return RPC_CLIENT.get();
    }

    @Override
    public RpcServer createRpcServer(Endpoint endpoint, @Nullable ConfigHelper<RpcServer> helper) {
      throw new UnsupportedOperationException("RaftNetwork receives the requests");
    }
  }

  /** Leaves elections to {@link ElectionTimer}, and avoids timer wheels that wake every 1 ms. */
  @SPI(priority = 10)
  public static final class TimerFactory extends DefaultRaftTimerFactory {
    @Override
    public Timer getElectionTimer(boolean shared, String name) {
      return new DisabledTimer();
    }

    @Override
    public Timer getVoteTimer(boolean shared, String name) {
      return new DisabledTimer();
    }

    @Override
    public Timer createTimer(String name) {
      return new DefaultTimer(1, "raft-timer");
    }

    @Override
    public Scheduler createScheduler(int threadCount, String name) {
      return new BoundedDelayScheduler(threadCount, name);
    }
  }

  /**
   * A replicator computes each delay from two reads of the wall clock, so a step back between them
   * would suspend its heartbeats for the length of the step. Only its wait for a new voter to catch
   * up is meant to exceed the heartbeat interval, and JRaft repeats that while the voter answers.
   */
  private static final class BoundedDelayScheduler extends TimerManager {
    BoundedDelayScheduler(int threadCount, String name) {
      super(threadCount, name);
    }

    @Override
    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
      long maxDelay =
          task.getClass().getNestHost() == Replicator.class
              ? unit.convert(NodeSettings.HEARTBEAT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
              : Long.MAX_VALUE;
      return super.schedule(task, Math.min(delay, maxDelay), unit);
    }
  }

  /**
   * Keeps JRaft from taking over SIGUSR2, with which HotSpot suspends threads for JFR and on which
   * JRaft writes dumps into the working directory. It has no switch for that, but installs nothing
   * if one of its handlers cannot be created. logback.xml drops the error that it then logs.
   */
  public static final class SignalHandlerVeto implements JRaftSignalHandler {
    public SignalHandlerVeto() {
      throw new UnsupportedOperationException("SIGUSR2 is reserved for the JVM");
    }

    @Override
    public void handle(String signalName) {}
  }

  private static final class DisabledTimer implements Timer {
    @Override
    public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
      return new DisabledTimeout(this, task);
    }

    @Override
    public Set<Timeout> stop() {
      return Set.of();
    }
  }

  private record DisabledTimeout(Timer timer, TimerTask task) implements Timeout {
    @Override
    public boolean isExpired() {
      return false;
    }

    @Override
    public boolean isCancelled() {
      return true;
    }

    @Override
    public boolean cancel() {
      return true;
    }
  }
}
