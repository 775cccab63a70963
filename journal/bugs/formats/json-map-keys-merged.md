# A JSON map had one key twice

No script. A lead from a model that tested file inputs.

**Symptom.** `{"1": "a", "01": "b"}` as a declared `MAP<INT, STRING>` had the key 1 twice, so a lookup missed one value.

**Cause.** `JsonDecoder` compared the keys' texts before their conversion.

**Fix.** It compares the converted keys, which also covers signed zeros, rounded decimals and timestamps with offsets.

**Cost.** Such an object is refused, like any repeated key. The check uses a tree instead of a hash set; its speed was not measured.

**Test.** `JsonReaderTest.failsOnMapKeysThatConvertToOneValue`.
