package dev.tiller.core.placement;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultiset;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.model.Placement;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The jobs whose tasks fit nowhere, indexed by what they lack: a class of workers, and a size. A
 * worker lists the narrow classes that it belongs to. The broad ones are too large for that, and
 * are indexed by their smallest job instead.
 *
 * <p>A job's charge in the state budget covers a small narrow class, or a broad one. The larger
 * narrow classes share a fixed number of list entries, beyond which further ones become broad.
 */
public final class BlockedJobs {
  private static final int MAX_NARROW_WORKER_COUNT = 128;
  private static final int MAX_SMALL_WORKER_COUNT = 16;

  /** Takes about 12 MB. */
  private static final int MAX_LISTED_COUNT = 250_000;

  private static final int UPDATE_WORK = 30;
  private static final int CLASS_VISIT_WORK = 10;

  private static final WorkerUsage UNSATISFIABLE_DEMAND =
      new WorkerUsage(Integer.MAX_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE);

  public record Position(WorkerClass workerClass, FitTree.Node<WaitingJob> node) {}

  private final ProposedState proposed;
  private final WorkerClassifier classifier;
  private final Map<Placement, WorkerClass> classesByPlacement = new HashMap<>();
  private final Long2ObjectMap<WorkerClass> classesById = new Long2ObjectOpenHashMap<>();
  // Trees, because the hash sets of a class's workers would all grow in one step.
  private final SetMultimap<Integer, WorkerClass> narrowClassesByWorker =
      MultimapBuilder.hashKeys()
          .treeSetValues(Comparator.<WorkerClass>comparingLong(workerClass -> workerClass.id))
          .build();
  private final FitTree<WorkerClass> broadClasses = new FitTree<>();
  private final TreeMultiset<Long> ranks = TreeMultiset.create();
  private long lastClassId;
  // The work of matching one worker against every class.
  private long totalMatchWork;

  BlockedJobs(ProposedState proposed, WorkerClassifier classifier) {
    this.proposed = proposed;
    this.classifier = classifier;
  }

  public boolean isEmpty() {
    return classesById.isEmpty();
  }

  public boolean hasJobBefore(long rank) {
    return !ranks.isEmpty() && ranks.elementSet().first() < rank;
  }

  /** Adds the job if it is absent, and {@code matchingWorkers} to its class, which it returns. */
  WorkerClass addJob(WaitingJob job, BitSet matchingWorkers) {
    if (job.position == null) {
      Placement placement = job.getPlacement().toBuilder().clearSpread().build();
      WorkerClass workerClass = classesByPlacement.computeIfAbsent(placement, this::createClass);
      // A gang needs its class, but no offer of a single worker. WaitingGangs wakes it.
      WorkerUsage demand = job.isGang ? UNSATISFIABLE_DEMAND : job.demand;
      job.position = new Position(workerClass, workerClass.jobs.addValue(job, demand, job.rank));
      ranks.add(job.rank, job.isGang ? 0 : 1);
      updateBroadClass(workerClass);
    }
    WorkerClass workerClass = job.position.workerClass();
    if (workerClass.workerBits == null
        && matchingWorkers.cardinality() <= getMaxNarrowWorkerCount()) {
      matchingWorkers.stream().forEach(workerId -> addWorker(workerClass, workerId));
    } else {
      makeBroad(workerClass).or(matchingWorkers);
    }
    return workerClass;
  }

  private int getMaxNarrowWorkerCount() {
    return narrowClassesByWorker.size() < MAX_LISTED_COUNT
        ? MAX_NARROW_WORKER_COUNT
        : MAX_SMALL_WORKER_COUNT;
  }

  private WorkerClass createClass(Placement placement) {
    WorkerClass workerClass = new WorkerClass(++lastClassId, placement);
    classesById.put(workerClass.id, workerClass);
    totalMatchWork += estimateMatchWork(workerClass);
    classifier.addClass(workerClass.id, placement);
    return workerClass;
  }

  void removeJob(WaitingJob job) {
    if (job.position == null) {
      return;
    }
    WorkerClass workerClass = job.position.workerClass();
    workerClass.jobs.removeNode(job.position.node());
    job.position = null;
    ranks.remove(job.rank, job.isGang ? 0 : 1);
    updateBroadClass(workerClass);
    if (workerClass.jobs.findRoot() == null) {
      unlistWorkers(workerClass);
      classesByPlacement.remove(workerClass.placement);
      classesById.remove(workerClass.id);
      totalMatchWork -= estimateMatchWork(workerClass);
      classifier.removeClass(workerClass.id);
    }
  }

  /** Adds the worker to its classes. Returns false instead if that would pass {@code workLimit}. */
  boolean matchWorker(WorkerState worker, long workLimit) {
    if (proposed.getWork() + totalMatchWork > workLimit) {
      return false;
    }
    classesById.values().forEach(workerClass -> matchWorker(worker, workerClass, Long.MAX_VALUE));
    return true;
  }

  /** The same for one class. */
  boolean matchWorker(WorkerState worker, WorkerClass workerClass, long workLimit) {
    int work = estimateMatchWork(workerClass);
    if (proposed.getWork() + work > workLimit) {
      return false;
    }
    proposed.addWork(work);
    if (Work.mayMatchPlacement(proposed, worker, workerClass.placement)) {
      addWorker(workerClass, worker.id());
    }
    return true;
  }

  private static int estimateMatchWork(WorkerClass workerClass) {
    return CLASS_VISIT_WORK + Work.estimateMatch(workerClass.placement);
  }

  /** Ignores a class that no longer exists. */
  void addWorker(long classId, int workerId) {
    WorkerClass workerClass = classesById.get(classId);
    if (workerClass != null) {
      addWorker(workerClass, workerId);
    }
  }

  private void addWorker(WorkerClass workerClass, int workerId) {
    proposed.addWork(1);
    if (workerClass.workerBits != null
        || (workerClass.listedWorkerIds.size() > getMaxNarrowWorkerCount()
            && !workerClass.listedWorkerIds.contains(workerId))) {
      makeBroad(workerClass).set(workerId);
    } else if (workerClass.listedWorkerIds.add(workerId)) {
      narrowClassesByWorker.put(workerId, workerClass);
    }
  }

  void removeWorker(WorkerClass workerClass, int workerId) {
    if (workerClass.workerBits != null) {
      workerClass.workerBits.clear(workerId);
    } else if (workerClass.listedWorkerIds.remove(workerId)) {
      narrowClassesByWorker.remove(workerId, workerClass);
    }
  }

  private BitSet makeBroad(WorkerClass workerClass) {
    BitSet bits = workerClass.workerBits;
    if (bits == null) {
      bits = new BitSet();
      workerClass.listedWorkerIds.forEach(bits::set);
      unlistWorkers(workerClass);
      workerClass.workerBits = bits;
      updateBroadClass(workerClass);
    }
    return bits;
  }

  private void unlistWorkers(WorkerClass workerClass) {
    proposed.addWork(workerClass.listedWorkerIds.size());
    workerClass.listedWorkerIds.forEach(id -> narrowClassesByWorker.remove(id, workerClass));
    workerClass.listedWorkerIds.clear();
    workerClass.listedWorkerIds.trim();
  }

  private void updateBroadClass(WorkerClass workerClass) {
    proposed.addWork(UPDATE_WORK);
    if (workerClass.node != null) {
      broadClasses.removeNode(workerClass.node);
    }
    FitTree.Node<WaitingJob> root = workerClass.jobs.findRoot();
    workerClass.node =
        root == null || workerClass.workerBits == null
            ? null
            : broadClasses.addValue(workerClass, root.getLeastDemand(), root.getLeastRank());
  }

  /**
   * Returns the first job of the worker's classes that fits its free capacity, ranks before {@code
   * beforeRank} and passes {@code filter}.
   */
  public @Nullable WaitingJob findFirstFit(
      WorkerState worker, long beforeRank, Predicate<WaitingJob> filter) {
    var query = new FitTree.Query(Fit.getFreeResources(worker), beforeRank);
    var search =
        new Object() {
          @Nullable WaitingJob first;

          void visitClass(WorkerClass workerClass) {
            WaitingJob job = workerClass.jobs.findFirstFit(query, filter);
            first = job == null ? first : job;
          }
        };
    broadClasses.visitFits(
        query,
        workerClass -> {
          if (workerClass.containsWorker(worker.id())) {
            search.visitClass(workerClass);
          }
        });
    if (narrowClassesByWorker.containsKey(worker.id())) {
      narrowClassesByWorker.get(worker.id()).forEach(search::visitClass);
    }
    proposed.addWork(1 + query.visitCount);
    return search.first;
  }
}
