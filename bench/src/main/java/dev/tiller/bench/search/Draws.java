package dev.tiller.bench.search;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The random choices of one workload. */
final class Draws {
  private final SplittableRandom random;
  private final double scale;

  Draws(long seed, double scale) {
    random = new SplittableRandom(seed);
    this.scale = scale;
  }

  /** Returns true once in {@code count} calls. */
  boolean drawOneIn(int count) {
    return random.nextInt(count) == 0;
  }

  int drawIndex(int size) {
    return random.nextInt(size);
  }

  /** Returns 1 to {@code max}, each order of magnitude equally often, and {@code max} too. */
  int drawMagnitude(int max) {
    return max <= 1 || drawOneIn(8)
        ? Math.max(1, max)
        : (int) Math.pow(max + 1, random.nextDouble());
  }

  /** Like {@link #drawMagnitude}, for a count that follows the size of the cluster. */
  int drawCount(int maxAtFullSize) {
    return drawMagnitude(scaleCount(maxAtFullSize));
  }

  int scaleCount(int countAtFullSize) {
    return Math.max(1, (int) (countAtFullSize * scale));
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns some neighbouring elements, or some at even distances. */
  <T> List<T> drawSubset(List<T> elements, int maxCount) {
    int count = Math.min(elements.size(), drawMagnitude(maxCount));
    int first = random.nextInt(elements.size() + 1);
    int stride = count == 0 || drawOneIn(2) ? 1 : elements.size() / count;
    return IntStream.range(0, count)
        .mapToObj(index -> elements.get((first + index * stride) % elements.size()))
        .toList();
  }
}
