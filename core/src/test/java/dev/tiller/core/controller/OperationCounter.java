package dev.tiller.core.controller;

import static java.lang.constant.ConstantDescs.MTD_void;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URL;
import java.util.function.IntFunction;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Counts the method calls and branches that the leader's thread executes in this module. Every
 * visit of a record takes at least one, and the code under test does not count for itself, so it
 * cannot omit a scan.
 *
 * <p>As an extension it runs each test method on a new instance, in a class loader that adds the
 * counting. Such a test can have no parameters and no {@code BeforeEach} method.
 */
public final class OperationCounter implements InvocationInterceptor {
  /** Deeper tries and fuller hash maps cost a little more. A scan costs ten times as much. */
  private static final double MAX_GROWTH = 1.5;

  private static final ClassDesc COUNTER = ClassDesc.of(OperationCounter.class.getName());
  private static final ClassLoader LOADER = new CountingLoader();

  private static long operationCount;
  private static int controllerDepth;

  /**
   * Asserts that an event costs about the same at scale 1 and 10.
   *
   * @param prepareEvent builds a cluster of the given scale, and returns the event
   */
  static void assertCostIgnoresScale(IntFunction<Runnable> prepareEvent) {
    long smallCount = countOperations(prepareEvent.apply(1));
    long largeCount = countOperations(prepareEvent.apply(10));
    assertThat(smallCount).as("operations at scale 1").isPositive();
    assertThat(largeCount)
        .as("operations at scale 10, against %d at scale 1", smallCount)
        .isLessThanOrEqualTo((long) (MAX_GROWTH * smallCount));
  }

  /** Counts only inside calls to the {@link Controller}. */
  static long countOperations(Runnable event) {
    long startCount = operationCount;
    event.run();
    return operationCount - startCount;
  }

  static long getOperationCount() {
    return operationCount;
  }

  /** Runs {@code action}, which stands for another thread, without counting it. */
  static void runUncounted(Runnable action) {
    long startCount = operationCount;
    action.run();
    operationCount = startCount;
  }

  public static void recordOperation() {
    operationCount += controllerDepth > 0 ? 1 : 0;
  }

  public static void enterController() {
    controllerDepth++;
  }

  public static void exitController() {
    controllerDepth--;
  }

  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    invocation.skip();
    Class<?> testClass = LOADER.loadClass(context.getRequiredTestClass().getName());
    var constructor = testClass.getDeclaredConstructor();
    Method test = testClass.getDeclaredMethod(method.getExecutable().getName());
    constructor.setAccessible(true);
    test.setAccessible(true);
    try {
      test.invoke(constructor.newInstance());
    } catch (InvocationTargetException exception) {
      throw exception.getCause();
    }
  }

  private static final class CountingLoader extends ClassLoader {
    CountingLoader() {
      super(OperationCounter.class.getClassLoader());
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      if (!name.startsWith("dev.tiller.core.")) {
        return super.loadClass(name, resolve);
      }
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      URL url = getParent().getResource(name.replace('.', '/') + ".class");
      if (url == null) {
        throw new ClassNotFoundException(name);
      }
      try (InputStream input = url.openStream()) {
        byte[] bytes = input.readAllBytes();
        if (!url.getPath().contains("/test-classes/") && !name.contains(".model.")) {
          bytes = addCounting(bytes, name.equals(Controller.class.getName()));
        }
        return defineClass(name, bytes, 0, bytes.length);
      } catch (IOException exception) {
        throw new ClassNotFoundException(name, exception);
      }
    }

    private byte[] addCounting(byte[] bytes, boolean isController) {
      ClassFile classFile =
          ClassFile.of(
              ClassFile.ClassHierarchyResolverOption.of(
                  ClassHierarchyResolver.ofClassLoading(getParent())));
      return classFile.transformClass(
          classFile.parse(bytes),
          (builder, element) -> {
            if (element instanceof MethodModel method) {
              boolean isEntry = isController && method.flags().has(AccessFlag.PUBLIC);
              builder.transformMethod(
                  method, MethodTransform.transformingCode(new CountingTransform(isEntry)));
            } else {
              builder.with(element);
            }
          });
    }
  }

  private record CountingTransform(boolean isEntry) implements CodeTransform {
    @Override
    public void atStart(CodeBuilder builder) {
      builder.invokestatic(COUNTER, isEntry ? "enterController" : "recordOperation", MTD_void);
    }

    @Override
    public void accept(CodeBuilder builder, CodeElement element) {
      if (element instanceof BranchInstruction) {
        builder.invokestatic(COUNTER, "recordOperation", MTD_void);
      } else if (isEntry && element instanceof ReturnInstruction) {
        builder.invokestatic(COUNTER, "exitController", MTD_void);
      }
      builder.with(element);
    }
  }
}
