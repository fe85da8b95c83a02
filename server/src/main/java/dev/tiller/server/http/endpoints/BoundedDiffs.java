package dev.tiller.server.http.endpoints;

import dev.tiller.client.model.FieldChange;
import dev.tiller.core.controller.commands.Submissions;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.jobspec.JobSpecFormatter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists the changed fields of the jobs of one response. Stored jobs share their content, so neither
 * the request nor the state budget bounds the size of their old values.
 */
final class BoundedDiffs {
  /** Holds both values of the largest job. */
  private static final int SHARED_CHARACTER_COUNT = 1 << 20;

  /** Each job has these for itself, so that a large job does not hide the changes of later ones. */
  private static final int JOB_CHARACTER_COUNT = 1 << 10;

  /** The objects and the JSON names of one field. */
  private static final int FIELD_CHARACTER_COUNT = 64;

  private static final int SHORT_VALUE_LENGTH = 100;

  private int freeCharacterCount = SHARED_CHARACTER_COUNT;

  List<FieldChange> listChanges(Exchange exchange, ClusterState state, JobState job, PutJob put) {
    exchange.checkRequestIsOpen();
    return limitChanges(
        JobSpecFormatter.listChanges(
            state.unpackSpec(job.getSpec()),
            Submissions.getEffectiveSpec(state, put),
            exchange.getVisibility()::filterSpec));
  }

  /** Beyond the limit it replaces long values by their lengths, and then fields by their number. */
  List<FieldChange> limitChanges(List<FieldChange> changes) {
    freeCharacterCount += JOB_CHARACTER_COUNT;
    List<FieldChange> listed = new ArrayList<>();
    for (FieldChange change : changes) {
      FieldChange shown =
          countCharacters(change) <= freeCharacterCount
              ? change
              : new FieldChange(
                  change.field(), shortenValue(change.oldValue()), shortenValue(change.newValue()));
      if (countCharacters(shown) > freeCharacterCount) {
        listed.add(
            new FieldChange(
                "...", null, "(%d more fields)".formatted(changes.size() - listed.size())));
        break;
      }
      freeCharacterCount -= countCharacters(shown);
      listed.add(shown);
    }
    return listed;
  }

  private static @Nullable String shortenValue(@Nullable String value) {
    return value == null || value.length() <= SHORT_VALUE_LENGTH
        ? value
        : "(%d characters)".formatted(value.length());
  }

  private static int countCharacters(FieldChange change) {
    return FIELD_CHARACTER_COUNT
        + change.field().length()
        + (change.oldValue() == null ? 0 : change.oldValue().length())
        + (change.newValue() == null ? 0 : change.newValue().length());
  }
}
