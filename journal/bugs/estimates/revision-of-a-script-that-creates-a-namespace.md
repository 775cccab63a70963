# A script that creates a namespace is never revised

A tester ran `CREATE NAMESPACE n; CREATE TABLE n.t AS ...` with an oversized broadcast. The revision analyzed the script again, found the namespace that the job itself had created, and failed with "Namespace 'n' exists".
The job kept its broadcast, and its rows were right. A REST catalog has the namespace from the submit on, and a directory from the first write.

**Fix.** A repeated planning treats the namespaces that the logged plan creates as missing.

**Test.** `NamespaceTest.aCreatedNamespacePreventsNoPlanRevision`, also in `RestNamespaceTest`.
