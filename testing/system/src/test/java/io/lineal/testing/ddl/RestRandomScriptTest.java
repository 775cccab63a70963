package io.lineal.testing.ddl;

class RestRandomScriptTest extends RandomScriptTest {
  @Override
  boolean isRest() {
    return true;
  }
}
