package io.lineal.testing.ddl;

class RestDropTableTest extends DropTableTest {
  @Override
  boolean isRest() {
    return true;
  }
}
