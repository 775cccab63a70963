package io.lineal.testing.ddl;

class RestConcurrentDefinitionTest extends ConcurrentDefinitionTest {
  @Override
  boolean isRest() {
    return true;
  }
}
