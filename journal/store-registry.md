# Stores declare capabilities

**Problem.** 44 files outside `storage` tested for `file://`, and 13 named S3. A third store would have had to visit each of them. Each wrapper forwarded another subset of `Store`'s 24 methods,
so a forgotten one silently fell back to its default.

**Decision.** A `StoreProvider` declares its schemes and capabilities, and `ServiceLoader` finds it. `StoreBoundaryTest` keeps schemes and store classes out of other modules.
Five methods about servers became `ObjectLocation`, which leaves 20, and `ForwardingStore` forwards all of them.

| Option, judged by reasoning | Verdict |
| --- | --- |
| A list of providers in `Stores` | Keeps the cycle between `storage` and its subpackages, and a test cannot add a store |
| Capabilities as methods of a `Store` | Many callers have only a URI, and asking would load the SDK |
| One capability for each property of a file system | About 60 tests meant links, permissions, mounts or cheap requests, which no store has separately. They all ask for `LOCAL_FILES` |
| Forbid schemes in all strings | Help texts and errors need examples. A string with a space counts as a sentence |

**What stayed.** The scheduler may not depend on `storage`, so `OwnerPlanner` still tests for `file:` to decide on prefetching. The simulator's stores implement `Store` directly, so that the default methods meet their faults too.

**Wrong guess.** Forwarding every method seemed safe for all wrappers. But a wrapper that overrides `putObject` had relied on the default of `putEquivalentObject`, and its uploads then bypassed it.
`StagingStore` and the tests' `RecordingStore` override both.

**Caches.** `RateLimiters` and `FooterCache` use Guava's cache. Caffeine admits by frequency, so it could refuse the footer of the file that a scan has just reached; that was not measured.
`IndexCache` keeps its map, because each slice of a shuffle reads it, and a replacement was not measured.
