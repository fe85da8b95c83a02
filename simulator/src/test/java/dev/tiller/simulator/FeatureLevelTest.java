package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.AdoptVolume;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.DeleteVolume;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.StopTask;
import dev.tiller.core.state.FeatureLevels;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster in which one server supports only feature level 2. */
class FeatureLevelTest extends DirectedTest {
  private Runnable completeUpgrade;

  @Override
  void configureCluster() {
    Runnable restoreOwn = Faults.setFeatureLevel(cluster.getServer(3).outboundFilters, 2);
    // It may be the leader, which considers only the levels of its peers.
    Runnable restorePeers = Faults.setFeatureLevel(cluster.getServer(3).inboundFilters, 2);
    completeUpgrade = Faults.combineUndos(List.of(restoreOwn, restorePeers));
  }

  /** A leader of version 0.2.0 would ignore the new fields, or store them. */
  @Test
  void commandThatNeedsLevel3IsRefusedBeforeItReachesTheLeader() {
    startCluster(3, 1);
    Server origin = getFollower();
    List<Command> forwarded = new ArrayList<>();
    Runnable stopRecording =
        faults.changeCommands(origin, copy -> forwarded.add(copy.getCommand()));
    var putWeight =
        Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName("team").setWeight(2));
    var conditionalPut = Jobs.putJob(Jobs.createService("job", 1));
    conditionalPut.getPreconditionBuilder().getIfNoneMatchBuilder().addRunVersionsBuilder();

    for (Command.Builder command :
        List.of(
            putWeight,
            conditionalPut,
            Command.newBuilder().setStopJob(StopJob.newBuilder().setName("job").setForce(true)),
            Command.newBuilder().setStopTask(StopTask.newBuilder().setForce(true)),
            Command.newBuilder().setDeleteVolume(DeleteVolume.newBuilder().setVolumeId(1)),
            Command.newBuilder().setAdoptVolume(AdoptVolume.newBuilder().setVolumeId(1)))) {
      CommandResult result = submitTo(origin, command);
      assertThat(forwarded).noneMatch(Command::hasIdempotencyKey);
      assertThat(result.getCode()).isEqualTo(Code.CONFLICT);
      assertThat(result.getMessage()).endsWith("requires version 0.3.0 on every server");
    }

    stopRecording.run();
    completeUpgrade.run();
    // The origin may not have applied that entry yet.
    cluster.runUntil(
        "the level is 3", 5 * SECOND, () -> FeatureLevels.hasLevel3(cluster.getState()));
    assertThat(submitTo(origin, putWeight).getCode()).isEqualTo(Code.APPLIED);
  }

  private CommandResult submitTo(Server origin, Command.Builder command) {
    var result = origin.getNode().submitCommand(command.build());
    cluster.runUntil("the command is answered", SECOND, result::isDone);
    return result.join();
  }
}
