package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.state.FeatureLevels;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster in which one server supports only feature level 3. */
class FeatureLevelTest extends DirectedTest {
  private Runnable completeUpgrade;

  @Override
  void configureCluster() {
    Runnable restoreOwn = Faults.setFeatureLevel(cluster.getServer(3).outboundFilters, 3);
    // It may be the leader, which considers only the levels of its peers.
    Runnable restorePeers = Faults.setFeatureLevel(cluster.getServer(3).inboundFilters, 3);
    completeUpgrade = Faults.combineUndos(List.of(restoreOwn, restorePeers));
  }

  /** A leader of version 0.3.0 would ignore the new fields, or store them. */
  @Test
  void commandThatNeedsLevel4IsRefusedBeforeItReachesTheLeader() {
    startCluster(3, 1);
    Server origin = getFollower();
    List<Command> forwarded = new ArrayList<>();
    Runnable stopRecording =
        faults.changeCommands(origin, copy -> forwarded.add(copy.getCommand()));
    Command.Builder atMostOnce = Jobs.putJob(Jobs.createService("job", 1));
    atMostOnce.getPutJobBuilder().getSpecBuilder().getRestartBuilder().setAtMostOnce(true);
    Command.Builder registrySecret = Jobs.putJob(Jobs.createService("job", 1));
    registrySecret.getPutJobBuilder().getSpecBuilder().getTaskBuilder().setRegistrySecret("login");
    Command.Builder limitChange =
        Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName("team"));
    limitChange.getRetainedLimitsBuilder().setQuotaCpu(true);

    for (Command.Builder command : List.of(atMostOnce, registrySecret, limitChange)) {
      CommandResult result = submitTo(origin, command);
      assertThat(forwarded).noneMatch(Command::hasIdempotencyKey);
      assertThat(result.getCode()).isEqualTo(Code.CONFLICT);
      assertThat(result.getMessage()).endsWith("requires version 0.4.0 on every server");
    }

    stopRecording.run();
    completeUpgrade.run();
    // The origin may not have applied that entry yet.
    cluster.runUntil(
        "the level is 4", 5 * SECOND, () -> FeatureLevels.hasLevel4(cluster.getState()));
    assertThat(submitTo(origin, limitChange).getCode()).isEqualTo(Code.APPLIED);
  }

  @Test
  void levelRisesOnlyOnceEveryServerSupportsIt() {
    startCluster(3, 1);
    cluster.runFor(5 * SECOND);
    assertThat(FeatureLevels.getLevel(cluster.getState())).isEqualTo(3);

    completeUpgrade.run();

    cluster.runUntil(
        "the level is 4", 5 * SECOND, () -> FeatureLevels.hasLevel4(cluster.getState()));
  }

  private CommandResult submitTo(Server origin, Command.Builder command) {
    var result = origin.getNode().submitCommand(command.build());
    cluster.runUntil("the command is answered", SECOND, result::isDone);
    return result.join();
  }
}
