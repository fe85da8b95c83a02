package dev.tiller.core.model;

import java.util.ArrayList;
import java.util.List;

/**
 * The parts of a task's spec that not every worker supports. A worker reports each capability as an
 * attribute, and a job's placement holds an implied constraint for each that it requires.
 */
public final class Capabilities {
  public static final String ATTRIBUTE_PREFIX = "capability.";
  public static final String ATTRIBUTE_VALUE = "true";

  public static final String PROCESS_LIMIT = "process_limit";

  /** What the code of this release understands. */
  public static final List<String> FEATURES = List.of(PROCESS_LIMIT);

  private Capabilities() {}

  /** Returns the constraints that keep {@code task} away from workers that cannot run it. */
  public static List<Constraint> listImpliedConstraints(TaskTemplate task) {
    List<String> required = new ArrayList<>();
    if (task.getResources().getProcessCount() > 0) {
      required.add(PROCESS_LIMIT);
    }
    return required.stream().distinct().map(Capabilities::createConstraint).toList();
  }

  public static Variable createAttribute(String capability) {
    return Variable.newBuilder()
        .setName(ATTRIBUTE_PREFIX + capability)
        .setValue(ATTRIBUTE_VALUE)
        .build();
  }

  public static boolean isImplied(Constraint constraint) {
    return constraint.getAttribute().startsWith(ATTRIBUTE_PREFIX);
  }

  private static Constraint createConstraint(String capability) {
    return Constraint.newBuilder()
        .setAttribute(ATTRIBUTE_PREFIX + capability)
        .addValues(ATTRIBUTE_VALUE)
        .build();
  }
}
