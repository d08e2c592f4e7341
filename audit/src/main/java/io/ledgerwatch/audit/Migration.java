package io.ledgerwatch.audit;

import com.fasterxml.jackson.annotation.JacksonInject;
import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.InjectableValues;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;

/**
 * The fields that stored records have gained, each with the value that it has in a file from before
 * then. A record gets that value as it is read, wherever in the file it is, so its constructor
 * knows nothing of earlier releases.
 */
public final class Migration {
  public static final Migration NONE = new Migration(Map.of());

  private final Map<String, @Nullable Object> values;

  private Migration(Map<String, @Nullable Object> values) {
    this.values = values;
  }

  public Migration add(Class<? extends Record> type, String field, @Nullable Object value) {
    Map<String, @Nullable Object> more = new HashMap<>(values);
    more.put(name(type, field), value);
    return new Migration(more);
  }

  public boolean adds(Class<?> type, String field) {
    return values.containsKey(name(type, field));
  }

  /** That mapper, which also reads what earlier releases stored. */
  public JsonMapper on(JsonMapper.Builder mapper) {
    return mapper
        .annotationIntrospector(new AddedFields(this))
        .injectableValues(new InjectableValues.Std(values))
        .build();
  }

  private static String name(Class<?> type, String field) {
    return type.getName() + "." + field;
  }

  /** Treats each as if it had a {@link JacksonInject} that gives way to the input. */
  @SuppressWarnings("serial")
  private static final class AddedFields extends JacksonAnnotationIntrospector {
    private final Migration migration;

    AddedFields(Migration migration) {
      this.migration = migration;
    }

    @Override
    public JacksonInject.@Nullable Value findInjectableValue(
        MapperConfig<?> config, AnnotatedMember member) {
      Class<?> type = member.getDeclaringClass();
      if (!(member instanceof AnnotatedParameter parameter && type.isRecord())) {
        return null;
      }
      RecordComponent[] fields = type.getRecordComponents();
      if (parameter.getOwner().getParameterCount() != fields.length) {
        return null;
      }
      String field = fields[parameter.getIndex()].getName();
      return migration.adds(type, field)
          ? JacksonInject.Value.forId(name(type, field)).withUseInput(true)
          : null;
    }
  }
}
