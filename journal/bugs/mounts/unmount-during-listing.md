# An unmount during a listing dropped partitions

Script: `record-3-brief-unmount-during-listing-drops-partitions`, found by a model that checked a record of clients under faults.

**Symptom.** After an unmount of 10 ms, a job succeeded with 9,237 of 10,000 rows.

**Cause.** A missing directory lists as empty.

**Fix.** `FileLister` lists a file system twice and takes the union. An empty second listing is `INPUT_CHANGED`. Requiring equal listings would fail jobs beside an ingest. The cost is the second listing, not measured. Two outages that hide the same file in both listings stay undetected.

**Test.** `LocalListingTest.unmountDuringTheListingOmitsNoFile`.
