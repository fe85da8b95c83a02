package dev.tiller.server.leader;

import dev.tiller.core.controller.Controller;
import dev.tiller.core.state.collections.ListMapper;

/** The same shares and orders, with every round partitioned. */
class PartitionedCommandRoundsTest extends CommandRoundsTest {
  @Override
  void configureController(Controller created) {
    created.partitionRounds(ListMapper.SEQUENTIAL, /* minCost= */ 0);
  }
}
