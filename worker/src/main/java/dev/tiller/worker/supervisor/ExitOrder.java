package dev.tiller.worker.supervisor;

import static dev.tiller.worker.supervisor.Linux.callFunction;
import static dev.tiller.worker.supervisor.Linux.linkFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The order in which processes exited, however late the supervisor looks: the kernel queues their
 * descriptors in an epoll instance as they become ready. Each process has an {@link ExitEvent},
 * which precedes the end of its pipes, and a pidfd, which follows it. Either may be unavailable.
 * Thread-safe.
 */
final class ExitOrder<K> implements AutoCloseable {
  private static final long SYS_PIDFD_OPEN = 434;
  private static final int EPOLL_CLOEXEC = 0x80000;
  private static final int EPOLL_CTL_ADD = 1;
  private static final int EPOLL_CTL_DEL = 2;
  private static final int EPOLLIN = 1;

  /** struct epoll_event is packed on x86-64 only. */
  private static final long EVENT_DATA_OFFSET =
      System.getProperty("os.arch").equals("amd64") ? 4 : 8;

  private static final long EVENT_BYTES = EVENT_DATA_OFFSET + Long.BYTES;

  private static final MethodHandle SYSCALL =
      linkFunction("syscall", JAVA_LONG, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle EPOLL_CREATE1 = linkFunction("epoll_create1", JAVA_INT);
  private static final MethodHandle EPOLL_CTL =
      linkFunction("epoll_ctl", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS);
  private static final MethodHandle EPOLL_WAIT =
      linkFunction("epoll_wait", JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT);

  private static final long MIN_POLL_INTERVAL_MILLIS = 10;
  private static final long MAX_POLL_INTERVAL_MILLIS = 250;

  private final Map<Integer, K> keysByDescriptor = new HashMap<>();
  private final Map<K, Integer> pidfdsByKey = new HashMap<>();
  private final Map<K, ExitEvent> eventsByKey = new HashMap<>();
  private int epollDescriptor = -1;

  /** Replaces an earlier process of {@code key}, unless {@code pid} has been reaped. */
  synchronized void addProcess(K key, long pid) {
    if (epollDescriptor < 0) {
      epollDescriptor = callFunction(EPOLL_CREATE1, EPOLL_CLOEXEC);
    }
    int pidfd = callFunction(SYSCALL, SYS_PIDFD_OPEN, pid, 0L);
    if (pidfd >= 0) {
      removeProcess(key);
      addEvent(key, pid);
      pidfdsByKey.put(key, pidfd);
      addDescriptor(key, pidfd);
    }
  }

  private void addEvent(K key, long pid) {
    ExitEvent event = ExitEvent.openEvent(pid);
    if (event != null) {
      eventsByKey.put(key, event);
      addDescriptor(key, event.descriptor());
      Thread.startVirtualThread(() -> pollEvent(key, pid, event));
    }
  }

  private void pollEvent(K key, long pid, ExitEvent event) {
    long intervalMillis = MIN_POLL_INTERVAL_MILLIS;
    do {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(intervalMillis));
      intervalMillis = Math.min(MAX_POLL_INTERVAL_MILLIS, 2 * intervalMillis);
    } while (checkEvent(key, pid, event));
  }

  /**
   * Replaces {@code event} if it has ended although its process continues, as after an exec by a
   * second thread, or of an unreadable program. Returns whether it is still pending.
   */
  @SuppressWarnings("ReferenceEquality") // A later event can have the same descriptor and address.
  private synchronized boolean checkEvent(K key, long pid, ExitEvent event) {
    if (eventsByKey.get(key) != event) {
      return false;
    } else if (!Linux.hasHangup(event.descriptor())) {
      return true;
    }
    if (!ProcessTable.hasBegunExit(pid)) {
      removeEvent(key);
      addEvent(key, pid);
    }
    return false;
  }

  private void removeEvent(K key) {
    ExitEvent event = eventsByKey.remove(key);
    if (event != null) {
      removeDescriptor(event.descriptor());
      event.close();
    }
  }

  private void removeProcess(K key) {
    removeEvent(key);
    Integer pidfd = pidfdsByKey.remove(key);
    if (pidfd != null) {
      removeDescriptor(pidfd);
      Linux.closeDescriptor(pidfd);
    }
  }

  /** Closing would not suffice while a forked child has a copy of {@code descriptor}. */
  private void removeDescriptor(int descriptor) {
    keysByDescriptor.remove(descriptor);
    var _ = callFunction(EPOLL_CTL, epollDescriptor, EPOLL_CTL_DEL, descriptor, MemorySegment.NULL);
  }

  private void addDescriptor(K key, int descriptor) {
    keysByDescriptor.put(descriptor, key);
    try (var arena = Arena.ofConfined()) {
      MemorySegment event = arena.allocate(EVENT_BYTES, Long.BYTES);
      event.set(JAVA_INT, 0, EPOLLIN);
      event.set(JAVA_INT, EVENT_DATA_OFFSET, descriptor);
      var _ = callFunction(EPOLL_CTL, epollDescriptor, EPOLL_CTL_ADD, descriptor, event);
    }
  }

  /** Returns whether {@code first} has a recorded exit, and {@code second} no earlier one. */
  synchronized boolean hasExitedBefore(K first, K second) {
    int maxCount = keysByDescriptor.size();
    try (var arena = Arena.ofConfined()) {
      MemorySegment events = arena.allocate(maxCount * EVENT_BYTES, Long.BYTES);
      // Level-triggered events return to the queue in the order in which they were read.
      int count =
          maxCount == 0 ? 0 : callFunction(EPOLL_WAIT, epollDescriptor, events, maxCount, 0);
      for (int index = 0; index < count; index++) {
        K key = keysByDescriptor.get(events.get(JAVA_INT, index * EVENT_BYTES + EVENT_DATA_OFFSET));
        if (first.equals(key) || second.equals(key)) {
          return first.equals(key);
        }
      }
      return false;
    }
  }

  @Override
  public synchronized void close() {
    List.copyOf(pidfdsByKey.keySet()).forEach(this::removeProcess);
    if (epollDescriptor >= 0) {
      Linux.closeDescriptor(epollDescriptor);
      epollDescriptor = -1;
    }
  }
}
