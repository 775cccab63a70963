package io.lineal.testing.ddl;

class RestInspectionTest extends InspectionTest {
  @Override
  boolean isRest() {
    return true;
  }
}
