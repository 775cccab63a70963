# `..` after a symbolic link named another file

- **Scripts:** `clients-15-dotdot-after-symlink-reads-other-file`.
- **Found by:** a model that tested the clients.
- **Symptom:** `current/../rates.csv` read `./rates.csv`, unlike every other program.
- **Cause:** `Path.normalize` removes `NAME/..` as text.
- **Fix:** `Uris.normalizePath` resolves a link that `..` follows. It serves tables, warehouses, state directories, jars and
  `cluster --directory`.
- **Cost:** One `lstat` per `..`.
- **Test:** `OptionValuesTest.parentOfALinkIsThatOfItsTarget`.
