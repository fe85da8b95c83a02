package dev.tiller.client.model;

import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;

/** Reads {@code restart.attempts}: an integer, or the word "unlimited". */
final class AttemptsDeserializer extends ValueDeserializer<Integer> {
  @Override
  public Integer deserialize(JsonParser parser, DeserializationContext context) {
    return "unlimited".equalsIgnoreCase(parser.getValueAsString())
        ? JobDefinition.Restart.UNLIMITED_ATTEMPTS
        : context.readValue(parser, Integer.class);
  }
}
