package dev.tiller.server.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallerRunsListMapperTest {
  private static final List<Integer> INPUTS = IntStream.range(0, 16).boxed().toList();

  @Test
  void callerFinishesAloneIfNoPoolThreadStarts() {
    List<Runnable> unstarted = new ArrayList<>();
    var callCount = new AtomicInteger();
    List<Integer> results =
        new CallerRunsListMapper(unstarted::add, 7)
            .mapAll(INPUTS, _ -> callCount.getAndIncrement());
    assertThat(results).isEqualTo(INPUTS);

    List.copyOf(unstarted).forEach(Runnable::run);
    assertThat(callCount).hasValue(INPUTS.size());
  }

  @Test
  void threadThatStartsAfterTheCallDoesNotReadItsList() {
    List<Runnable> unstarted = new ArrayList<>();
    List<Integer> inputs = new ArrayList<>(List.of(1, 2));
    List<Integer> visited = new ArrayList<>();
    new CallerRunsListMapper(unstarted::add, 7).forEach(inputs, visited::add);

    inputs.addAll(INPUTS);
    unstarted.getFirst().run();
    assertThat(visited).containsExactly(1, 2);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "599, 0", "600, 1", "1500, 4", "1000000, 7"})
  void threadsAreRequestedInProportionToTheWork(long estimatedMicros, int expectedCount) {
    var requestCount = new AtomicInteger();
    Executor pool =
        task -> {
          requestCount.incrementAndGet();
          task.run();
        };
    new CallerRunsListMapper(pool, 7).sizeForWork(estimatedMicros).forEach(INPUTS, _ -> {});
    assertThat(requestCount).hasValue(expectedCount);
  }

  @Test
  void allThreadsRunConcurrently() {
    var barrier = new Phaser(8);
    List<Integer> results =
        new CallerRunsListMapper(Thread.ofPlatform()::start, 7)
            .mapAll(INPUTS.subList(0, 8), input -> input + barrier.arriveAndAwaitAdvance());
    assertThat(results).isEqualTo(INPUTS.subList(1, 9));
  }

  @Test
  void errorTakesPrecedenceAndIsThrownAfterAllElementsEnd() {
    var callCount = new AtomicInteger();
    assertThatThrownBy(() ->
            new CallerRunsListMapper(Thread.ofPlatform()::start, 3)
                .forEach(
                    INPUTS,
                    input -> {
                      callCount.incrementAndGet();
                      if (input == 9) {
                        throw new StackOverflowError();
                      }
                      throw new IllegalStateException();
                    }))
        .isInstanceOf(StackOverflowError.class);
    assertThat(callCount).hasValue(INPUTS.size());
  }
}
