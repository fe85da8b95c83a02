package dev.tiller.core.state;

import com.google.common.collect.Lists;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.NamespaceRemoval;
import dev.tiller.core.model.Token;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One record removes a namespace from any number of tokens at once. Readers apply it to each token,
 * until the leader has rewritten those.
 */
public final class NamespaceRemovals {
  private NamespaceRemovals() {}

  /** Removes {@code namespace} from the tokens of generations up to {@code maxTokenGeneration}. */
  public static ClusterInfo.Builder addRemoval(
      ClusterInfo info, String namespace, long maxTokenGeneration) {
    var removal =
        NamespaceRemoval.newBuilder()
            .setNamespace(namespace)
            .setMaxTokenGeneration(maxTokenGeneration);
    int index = searchRemovals(info, namespace);
    if (index < 0) {
      return info.toBuilder().addNamespaceRemovals(-index - 1, removal);
    }
    return info.getNamespaceRemovals(index).getMaxTokenGeneration() < maxTokenGeneration
        ? info.toBuilder().setNamespaceRemovals(index, removal)
        : info.toBuilder();
  }

  /** Returns {@code stored} itself if no removal concerns it, or null if they revoke it. */
  public static @Nullable Token applyRemovals(ClusterInfo info, Token stored) {
    if (info.getNamespaceRemovalsCount() == 0) {
      return stored;
    }
    List<String> names =
        stored.getNamespacesList().stream().filter(name -> !isRemoved(info, stored, name)).toList();
    if (names.size() == stored.getNamespacesCount()) {
      return stored;
    }
    return names.isEmpty()
        ? null
        : stored.toBuilder().clearNamespaces().addAllNamespaces(names).build();
  }

  private static boolean isRemoved(ClusterInfo info, Token token, String namespace) {
    int index = searchRemovals(info, namespace);
    return index >= 0
        && token.getGeneration() <= info.getNamespaceRemovals(index).getMaxTokenGeneration();
  }

  private static int searchRemovals(ClusterInfo info, String namespace) {
    return Collections.binarySearch(
        Lists.transform(info.getNamespaceRemovalsList(), NamespaceRemoval::getNamespace),
        namespace);
  }
}
