package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** N1404: key 1 is accepted and answered, and then decided after key 2, which was sent later. */
class LatenessCheckerTest extends DirectedTest {
  private LatenessChecker checker;

  @BeforeEach
  void answerWrite() {
    startCluster(3, 1);
    checker = new LatenessChecker(cluster.events);
    LatenessChecker.Attempt attempt = checker.recordAttempt(1);
    attempt.recordAcceptance();
    attempt.recordAnswer(getFollower());
  }

  @Test
  void decisionAfterTheAnswerIsReported() {
    decideLaterWrite(SECOND);

    assertThatThrownBy(() -> checker.checkDecision(1)).isInstanceOf(Violation.class);
  }

  @Test
  void answerOfALostHistoryEndsNoAttempt() {
    checker.forgetAnswers(1);
    decideLaterWrite(SECOND);

    assertThatCode(() -> checker.checkDecision(1)).doesNotThrowAnyException();
  }

  @Test
  void writeOfALostHistoryStillExpiresByAge() {
    checker.forgetAnswers(1);
    decideLaterWrite(5 * SECOND);

    assertThatThrownBy(() -> checker.checkDecision(1)).isInstanceOf(Violation.class);
  }

  private void decideLaterWrite(long delayNanos) {
    cluster.runFor(delayNanos);
    checker.recordAttempt(2);
    checker.checkDecision(2);
  }
}
