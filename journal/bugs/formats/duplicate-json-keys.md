# `--format json` printed duplicate keys

- **Scripts:** `leads-11-duplicate-json-keys`.
- **Found by:** a model that followed up the leads of earlier records.
- **Symptom:** A parser dropped one of two columns of one name.
- **Cause:** Names were printed unchecked.
- **Fix:** A repeated name gets the first free suffix, as in `id_1`, also in nested structs.
- **Cost:** None.
- **Test:** `OptionValuesTest.jsonKeysAreUnique`.
