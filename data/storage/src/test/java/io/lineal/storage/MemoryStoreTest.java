package io.lineal.storage;

class MemoryStoreTest extends StoreContract {
  MemoryStoreTest() {
    store = new MemoryStore();
    root = "s3://memory";
  }
}
