package dev.tiller.worker.agent;

import static dev.tiller.worker.driver.SharedContent.MIN_SHARED_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.tiller.core.model.AuxiliaryCommand;
import dev.tiller.core.model.BudgetShares;
import dev.tiller.core.model.TaskTemplate;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that the commands, variables and files of a worker's tasks take, in the agent and
 * therefore in the supervisor. Equal content of a namespace is charged once, as it is interned.
 */
final class ContentBudget {
  /** The agent's heap is 512 MiB. */
  static final long BUDGET_BYTES = 192 << 20;

  /** The objects of one argument, variable or file. */
  private static final int ELEMENT_BYTES = 160;

  /** {@code content} is a large text, or a template that is charged without its large texts. */
  private record Item(String namespace, Object content, long byteCount) {}

  /** The share of some templates in the budget, until it is released. */
  static final class Reservation {
    static final Reservation EMPTY = new Reservation(List.of());

    private final List<Item> items;

    private Reservation(List<Item> items) {
      this.items = items;
    }
  }

  private final Multiset<Item> references = HashMultiset.create(0);
  private final Object2LongOpenHashMap<String> bytesByNamespace = new Object2LongOpenHashMap<>(0);
  private long totalBytes;

  /** Returns null if {@code templates} would take {@code namespace} beyond its share. */
  @Nullable Reservation tryReserve(String namespace, TaskTemplate... templates) {
    long previousBytes = totalBytes;
    Reservation reservation = reserveUnchecked(namespace, templates);
    long addedBytes = totalBytes - previousBytes;
    if (addedBytes == 0
        || BudgetShares.isWithinShare(
            bytesByNamespace.getLong(namespace), addedBytes, BUDGET_BYTES - totalBytes)) {
      return reservation;
    }
    releaseReservation(reservation);
    return null;
  }

  /** For content that the supervisor holds already. */
  Reservation reserveUnchecked(String namespace, TaskTemplate... templates) {
    List<Item> items = new ArrayList<>();
    for (TaskTemplate template : templates) {
      if (template.getSerializedSize() >= MIN_SHARED_BYTES) {
        items.add(new Item(namespace, template, estimateTemplateBytes(template)));
        listLargeTexts(template)
            .forEach(text -> items.add(new Item(namespace, text, estimateTextBytes(text))));
      }
    }
    for (Item item : items) {
      if (references.add(item, 1) == 0) {
        chargeItem(item, 1);
      }
    }
    return new Reservation(items);
  }

  void releaseReservation(Reservation reservation) {
    for (Item item : reservation.items) {
      if (references.remove(item, 1) == 1) {
        chargeItem(item, -1);
      }
    }
  }

  private void chargeItem(Item item, int sign) {
    long byteCount = sign * item.byteCount();
    totalBytes += byteCount;
    if (bytesByNamespace.addTo(item.namespace(), byteCount) + byteCount == 0) {
      bytesByNamespace.removeLong(item.namespace());
    }
  }

  /** Encoding is vectorized, and so is faster than a loop over the characters. */
  private static long estimateTextBytes(String text) {
    return (text.getBytes(UTF_8).length == text.length() ? 1L : 2L) * text.length();
  }

  private static long estimateTemplateBytes(TaskTemplate template) {
    long elementCount =
        (long) template.getCommandCount()
            + template.getEnvCount()
            + template.getFilesCount()
            + template.getSecretsCount()
            + template.getHealthCheck().getCommandCount();
    for (AuxiliaryCommand command :
        Iterables.concat(template.getInitCommandsList(), template.getSidecarsList())) {
      elementCount += command.getCommandCount() + command.getEnvCount();
    }
    long largeTextLength = listLargeTexts(template).stream().mapToLong(String::length).sum();
    return 2 * (template.getSerializedSize() - largeTextLength) + elementCount * ELEMENT_BYTES;
  }

  private static List<String> listLargeTexts(TaskTemplate template) {
    List<String> texts = new ArrayList<>(template.getCommandList());
    template.getEnvList().forEach(variable -> texts.add(variable.getValue()));
    template.getFilesList().forEach(file -> texts.add(file.getContent()));
    texts.removeIf(text -> text.length() < MIN_SHARED_BYTES);
    return texts;
  }
}
