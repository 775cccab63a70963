package io.lineal.core;

import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Names the deserializer that converts a record's earlier stored forms. Its public constructor
 * takes the deserializer of the current form, to which it delegates.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Migration {
  Class<? extends DelegatingDeserializer> value();
}
