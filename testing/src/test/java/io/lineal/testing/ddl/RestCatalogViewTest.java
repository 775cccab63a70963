package io.lineal.testing.ddl;

class RestCatalogViewTest extends CatalogViewTest {
  @Override
  boolean isRest() {
    return true;
  }
}
