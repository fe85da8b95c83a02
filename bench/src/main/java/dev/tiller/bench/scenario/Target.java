package dev.tiller.bench.scenario;

import java.math.BigDecimal;
import tools.jackson.databind.JsonNode;

/** A bound on one figure of the result, such as {@code start_ms.p99}. */
public record Target(String figure, boolean upperBound, double limit) {
  static Target atMost(String figure, double limit) {
    return new Target(figure, true, limit);
  }

  static Target atLeast(String figure, double limit) {
    return new Target(figure, false, limit);
  }

  /** A figure that was not measured misses its target. */
  public boolean isMetBy(JsonNode result) {
    JsonNode value = result.at("/" + figure.replace('.', '/'));
    return value.isNumber()
        && (upperBound
            ? value.decimalValue().doubleValue() <= limit
            : value.decimalValue().doubleValue() >= limit);
  }

  @Override
  public String toString() {
    return figure
        + (upperBound ? " <= " : " >= ")
        + BigDecimal.valueOf(limit).stripTrailingZeros().toPlainString();
  }
}
