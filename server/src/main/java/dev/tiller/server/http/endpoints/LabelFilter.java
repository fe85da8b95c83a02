package dev.tiller.server.http.endpoints;

import dev.tiller.core.state.JobState;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.jobspec.LabelSelector;
import org.jspecify.annotations.Nullable;

/** The parameter that filters a list by the labels of jobs. */
record LabelFilter(@Nullable LabelSelector selector) {
  static final Parameter<String> SELECTOR =
      new Parameter<>(
          LabelSelector.PARAMETER_NAME,
          String.class,
          "Only jobs, or tasks of jobs, whose labels match, such as team=maps,tier!=db.");

  static LabelFilter parse(Exchange exchange) {
    String text = exchange.findParameter(SELECTOR);
    return new LabelFilter(text == null ? null : LabelSelector.parse(text));
  }

  /** No selector matches a job that no longer exists. */
  boolean matchesJob(@Nullable JobState job) {
    return selector == null || (job != null && selector.matchesJob(job.getSpec()));
  }
}
