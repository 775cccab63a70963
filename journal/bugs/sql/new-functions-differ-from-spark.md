# Four functions and nested windows differed from Spark

Found by a model tester (`golden-3`, `user-9`). The expected values are those of Spark 4.1.2, in `query_results.txt`.

| Call | Cause and fix |
| --- | --- |
| `to_binary` of Base64 with a space in its padding | Spaces are now removed only before the padding |
| `hll_sketch_agg` and `theta_sketch_agg` of invalid UTF-8 | The string was decoded, which made all invalid bytes equal. Its bytes are hashed |
| `map_zip_with` of keys of two types | The common key was cast back to each map's key type, which overflowed, or found key 1 for 1.5. The maps are widened instead |
| `listagg(binary, NULL)` | The overload for strings came first, and now declines |
| A window function within another | The analyzer refused it, although the plan builder already orders dependent windows |
