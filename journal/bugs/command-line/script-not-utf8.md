# Bytes that are not UTF-8 were replaced in a script

- **Scripts:** `clients-16-stdin-script-not-utf8`.
- **Found by:** a model that tested the clients.
- **Symptom:** A Latin-1 script on standard input matched no rows, with exit code 0.
- **Cause:** `new String` replaces malformed bytes. The JVM does the same to arguments.
- **Fix:** Files and standard input share one strict decoder. If an argument has U+FFFD, the raw command line is decoded strictly.
- **Cost:** None.
- **Test:** `OptionValuesTest.refusesSqlThatIsNotUtf8`.
