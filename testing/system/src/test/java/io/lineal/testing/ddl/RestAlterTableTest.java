package io.lineal.testing.ddl;

class RestAlterTableTest extends AlterTableTest {
  @Override
  boolean isRest() {
    return true;
  }
}
