package dev.tiller.bench.history;

import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.JobType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests and tasks of one job name. Changes are sequential, in the order of the trace. */
public final class JobHistory {
  /** The job that must exist after {@code change}; {@code job} is null if there is none. */
  public record State(RequestRecord change, @Nullable TraceJob job, boolean stopped) {
    /** Returns the job if it must have tasks. */
    public @Nullable TraceJob findActiveJob() {
      return stopped ? null : job;
    }
  }

  public static final String NO_CONDITION = "";

  public final String id;
  public final List<RequestRecord> changes = new ArrayList<>(2);
  public final List<RequestRecord> reads = new ArrayList<>(0);
  public final List<TaskRecord> tasks = new ArrayList<>();

  /** The condition that the latest submission named. */
  public String condition = NO_CONDITION;

  JobHistory(String id) {
    this.id = id;
  }

  /** Returns the state after each change that was not refused: the sequential model of the job. */
  public List<State> listStates() {
    List<State> states = new ArrayList<>(changes.size());
    TraceJob job = null;
    boolean stopped = false;
    for (RequestRecord change : changes) {
      if (change.isAcknowledged() && !change.isSuccessful()) {
        continue;
      }
      switch (change.event) {
        case TraceEvent.Submit submit -> {
          job = submit.job();
          stopped = false;
        }
        case TraceEvent.Scale scale ->
            job = job == null || job.type() == JobType.SYSTEM ? job : job.withCount(scale.count());
        case TraceEvent.Stop stop -> {
          job = stop.purge() ? null : job;
          stopped = true;
        }
        case TraceEvent.Read _ -> throw new IllegalStateException("a read is not a change");
      }
      states.add(new State(change, job, stopped));
    }
    return states;
  }
}
