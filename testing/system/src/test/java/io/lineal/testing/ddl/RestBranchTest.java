package io.lineal.testing.ddl;

class RestBranchTest extends BranchTest {
  @Override
  boolean isRest() {
    return true;
  }
}
