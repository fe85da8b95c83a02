package dev.tiller.bench.server;

import com.google.common.reflect.AbstractInvocationHandler;
import com.google.common.reflect.Reflection;
import dev.tiller.server.log.storage.Disk;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/** Runs an action before each sync of a disk's directory or of one of its files. */
final class SyncInterceptor extends AbstractInvocationHandler {
  private final Object delegate;
  private final Runnable beforeSync;

  private SyncInterceptor(Object delegate, Runnable beforeSync) {
    this.delegate = delegate;
    this.beforeSync = beforeSync;
  }

  static Disk wrapDisk(Disk disk, Runnable beforeSync) {
    return Reflection.newProxy(Disk.class, new SyncInterceptor(disk, beforeSync));
  }

  @Override
  protected @Nullable Object handleInvocation(
      Object proxy, Method method, @Nullable Object[] arguments) throws Throwable {
    if (method.getName().startsWith("sync")) {
      beforeSync.run();
    }
    try {
      Object result = method.invoke(delegate, arguments);
      return result instanceof Disk.File
          ? Reflection.newProxy(Disk.File.class, new SyncInterceptor(result, beforeSync))
          : result;
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
