package dev.tiller.client.json;

import java.util.Arrays;
import java.util.List;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.module.SimpleModule;

/** Excludes from input the constant UNRECOGNIZED, which stands for a value of a newer server. */
public final class ApiEnums {
  private ApiEnums() {}

  /** Returns the constants of the enum {@code type} that a request or a response can name. */
  public static <T> List<T> listKnownConstants(Class<T> type) {
    return Arrays.stream(type.getEnumConstants()).filter(ApiEnums::isKnown).toList();
  }

  private static boolean isKnown(Object constant) {
    return !((Enum<?>) constant).name().equals("UNRECOGNIZED");
  }

  static SimpleModule createModule() {
    return new SimpleModule(ApiEnums.class.getName()).setDeserializerModifier(new Modifier());
  }

  @SuppressWarnings("serial") // The mapper is never serialized.
  private static final class Modifier extends ValueDeserializerModifier {
    @Override
    public ValueDeserializer<?> modifyEnumDeserializer(
        DeserializationConfig config,
        JavaType type,
        BeanDescription.Supplier bean,
        ValueDeserializer<?> original) {
      return new KnownConstantDeserializer(original);
    }
  }

  private static final class KnownConstantDeserializer extends DelegatingDeserializer {
    KnownConstantDeserializer(ValueDeserializer<?> original) {
      super(original);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> original) {
      return new KnownConstantDeserializer(original);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      Object constant = super.deserialize(parser, context);
      if (!context.isEnabled(EnumFeature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE)
          && constant != null
          && !isKnown(constant)) {
        throw context.weirdStringException(parser.getString(), handledType(), "not valid as input");
      }
      return constant;
    }
  }
}
