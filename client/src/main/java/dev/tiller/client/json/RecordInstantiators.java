package dev.tiller.client.json;

import java.lang.reflect.Constructor;
import java.lang.reflect.Modifier;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.ValueInstantiators;
import tools.jackson.databind.deser.bean.PropertyValueBuffer;
import tools.jackson.databind.module.SimpleModule;

/**
 * Calls the constructors of public records by reflection. Jackson's own method handles generate
 * classes for each signature, which delays a short-lived process. journal/cli.md has the figures.
 */
final class RecordInstantiators extends ValueInstantiators.Base {
  private RecordInstantiators() {}

  static SimpleModule createModule() {
    return new SimpleModule(RecordInstantiators.class.getName()) {
      @Override
      public void setupModule(SetupContext context) {
        context.addValueInstantiators(new RecordInstantiators());
      }
    };
  }

  @Override
  public ValueInstantiator modifyValueInstantiator(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueInstantiator original) {
    return bean.isRecordType()
            && Modifier.isPublic(bean.getBeanClass().getModifiers())
            && original.getWithArgsCreator() != null
            && original.getWithArgsCreator().getMember() instanceof Constructor<?> constructor
        ? new ReflectiveInstantiator(original, constructor)
        : original;
  }

  @SuppressWarnings("serial") // The mapper is never serialized.
  private static final class ReflectiveInstantiator extends ValueInstantiator.Delegating {
    private final Constructor<?> constructor;

    ReflectiveInstantiator(ValueInstantiator original, Constructor<?> constructor) {
      super(original);
      this.constructor = constructor;
    }

    @Override
    public Object createFromObjectWith(
        DeserializationContext context,
        SettableBeanProperty[] properties,
        PropertyValueBuffer buffer) {
      Object[] arguments = buffer.getParameters(context, properties);
      try {
        return constructor.newInstance(arguments);
      } catch (ReflectiveOperationException _) {
        // The original fails in the same way, and reports the failure in Jackson's terms.
        return createFromObjectWith(context, arguments);
      }
    }
  }
}
