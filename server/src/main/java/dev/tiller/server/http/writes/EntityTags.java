package dev.tiller.server.http.writes;

import com.google.common.base.Splitter;
import dev.tiller.core.controller.commands.CommandConditions;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.Precondition;
import dev.tiller.core.state.ClusterState;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;

/** A job's entity tag is its version, and an id of its run and epoch: {@code "3-1207"}. */
public final class EntityTags {
  private static final Splitter TAG_SPLITTER = Splitter.on(',').trimResults().omitEmptyStrings();
  private static final Pattern TAG_PATTERN = Pattern.compile("(\\d{1,18})(?:-(\\d{1,18}))?");

  private EntityTags() {}

  public static String formatTag(ClusterState state, Job job) {
    return "\"" + job.getVersion() + '-' + CommandConditions.computeTagId(state, job) + '"';
  }

  /** A tag of another form matches nothing. */
  static Precondition.Versions.Builder parseTags(String header) {
    Precondition.Versions.Builder versions = Precondition.Versions.newBuilder();
    for (String tag : TAG_SPLITTER.split(header)) {
      Matcher matcher = TAG_PATTERN.matcher(StringUtils.unwrap(tag, '"'));
      if (tag.equals("*")) {
        versions.setAny(true);
      } else if (matcher.matches() && matcher.group(2) == null) {
        versions.addVersions(Long.parseLong(matcher.group(1)));
      } else if (matcher.matches()) {
        versions
            .addRunVersionsBuilder()
            .setVersion(Long.parseLong(matcher.group(1)))
            .setRunId(Long.parseLong(matcher.group(2)));
      }
    }
    return versions;
  }
}
