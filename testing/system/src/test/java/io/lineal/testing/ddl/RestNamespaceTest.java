package io.lineal.testing.ddl;

class RestNamespaceTest extends NamespaceTest {
  @Override
  boolean isRest() {
    return true;
  }
}
