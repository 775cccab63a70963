package io.lineal.testing.ddl;

class RestMaintenanceTest extends MaintenanceTest {
  @Override
  boolean isRest() {
    return true;
  }
}
