package io.lineal.core;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.smile.SmileFactory;
import com.fasterxml.jackson.dataformat.smile.SmileGenerator;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Maps records to snake_case JSON or its binary form, Smile. A value of a sealed interface carries
 * its simple class name in {@code @type}, and only permitted subclasses can be instantiated.
 */
public final class Serialization {

  public static final ObjectMapper JSON = configureMapper(new ObjectMapper());
  public static final ObjectMapper BINARY = configureMapper(new SmileMapper(createSmileFactory()));

  private Serialization() {}

  /**
   * Builds the binary codecs of all types that {@code roots} can contain. Jackson otherwise builds
   * each at its first message, which delays a process's first job; see journal/cold-start.md.
   */
  public static void preloadBinaryCodecs(Class<?>... roots) {
    preloadCodecs(BINARY, roots);
  }

  /** Like {@link #preloadBinaryCodecs}, for JSON. */
  public static void preloadJsonCodecs(Class<?>... roots) {
    preloadCodecs(JSON, roots);
  }

  private static void preloadCodecs(ObjectMapper mapper, Class<?>... roots) {
    Set<Type> visited = new HashSet<>();
    Deque<Type> pending = new ArrayDeque<>(List.of(roots));
    while (!pending.isEmpty()) {
      Type next = pending.pop();
      if (next instanceof ParameterizedType generic) {
        pending.addAll(List.of(generic.getActualTypeArguments()));
      } else if (next instanceof Class<?> type && visited.add(type)) {
        if (type.isRecord()) {
          mapper.readerFor(type);
          mapper.writerFor(type);
          Arrays.stream(type.getRecordComponents())
              .forEach(component -> pending.add(component.getGenericType()));
        } else if (type.isSealed()) {
          pending.addAll(List.of(type.getPermittedSubclasses()));
        }
      }
    }
  }

  /** Returns the length of the binary form of {@code value}, without holding that form. */
  public static long measureBinarySize(Object value) {
    var counter =
        new OutputStream() {
          long byteCount;

          @Override
          public void write(int singleByte) {
            byteCount++;
          }

          @Override
          public void write(byte[] bytes, int offset, int length) {
            byteCount += length;
          }
        };
    try {
      BINARY.writeValue(counter, value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return counter.byteCount;
  }

  /** Returns whether the binary form of {@code value} nests at most {@code maxDepth} levels. */
  public static boolean fitsNestingDepth(Object value, int maxDepth) throws IOException {
    SmileFactory factory =
        createSmileFactory()
            .rebuild()
            .disable(SmileGenerator.Feature.ENCODE_BINARY_AS_7BIT)
            .streamWriteConstraints(
                StreamWriteConstraints.builder().maxNestingDepth(maxDepth).build())
            .build();
    try (JsonGenerator generator = factory.createGenerator(OutputStream.nullOutputStream())) {
      BINARY.writeValue(generator, value);
      return true;
    } catch (JsonMappingException e) {
      if (e.getCause() instanceof StreamConstraintsException) {
        return false;
      }
      throw e;
    }
  }

  /**
   * Any text must be writable, and whatever was written must be readable. Otherwise one job could
   * end each leader's term, or leave a log entry that no coordinator can replay.
   */
  private static SmileFactory createSmileFactory() {
    return SmileFactory.builder()
        .enable(SmileGenerator.Feature.LENIENT_UTF_ENCODING)
        .streamReadConstraints(
            StreamReadConstraints.builder()
                .maxNameLength(Integer.MAX_VALUE)
                .maxStringLength(Integer.MAX_VALUE)
                .build())
        .build();
  }

  private static ObjectMapper configureMapper(ObjectMapper mapper) {
    BeanDeserializerModifier migrations =
        new BeanDeserializerModifier() {
          @Override
          public JsonDeserializer<?> modifyDeserializer(
              DeserializationConfig config,
              BeanDescription type,
              JsonDeserializer<?> deserializer) {
            Migration migration = type.getClassAnnotations().get(Migration.class);
            try {
              return migration == null
                  ? deserializer
                  : migration
                      .value()
                      .getConstructor(JsonDeserializer.class)
                      .newInstance(deserializer);
            } catch (ReflectiveOperationException e) {
              throw new IllegalStateException(
                  "Cannot create the migration of " + type.getBeanClass(), e);
            }
          }
        };
    return mapper
        .registerModule(new SimpleModule().setDeserializerModifier(migrations))
        .setAnnotationIntrospector(new SealedTypeIntrospector())
        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
        .setVisibility(PropertyAccessor.GETTER, Visibility.NONE)
        .setVisibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
        .setVisibility(PropertyAccessor.FIELD, Visibility.ANY);
  }

  private static final class SealedTypeIntrospector extends JacksonAnnotationIntrospector {
    @Override
    public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(
        MapperConfig<?> config, Annotated annotated) {
      if (annotated instanceof AnnotatedClass && isSealedMember(annotated.getRawType())) {
        return JsonTypeInfo.Value.construct(
            JsonTypeInfo.Id.SIMPLE_NAME, JsonTypeInfo.As.PROPERTY, "@type", null, false, true);
      }
      return super.findPolymorphicTypeInfo(config, annotated);
    }

    @Override
    public @Nullable List<NamedType> findSubtypes(Annotated annotated) {
      if (annotated instanceof AnnotatedClass && isSealedInterface(annotated.getRawType())) {
        return Arrays.stream(annotated.getRawType().getPermittedSubclasses())
            .map(type -> new NamedType(type, type.getSimpleName()))
            .toList();
      }
      return super.findSubtypes(annotated);
    }

    private static boolean isSealedMember(Class<?> type) {
      return isSealedInterface(type)
          || Arrays.stream(type.getInterfaces())
              .anyMatch(SealedTypeIntrospector::isSealedInterface);
    }

    private static boolean isSealedInterface(Class<?> type) {
      return type.isInterface() && type.isSealed() && type.getName().startsWith("io.lineal.");
    }
  }
}
