# The documented deployments had no TLS

- **Scripts:** none.
- **Found by:** A model that listed the documents' limits.
- **Symptom:** The token, which permits code execution, crossed the network in clear text.
- **Cause:** The examples omitted `--tls-key-store`.
- **Fix:** `docs/reference/deployment.md`, the Kubernetes manifest and the Airflow DAG use TLS. A port beyond loopback still starts without
  it, for networks that a proxy encrypts.
- **Cost:** Operators create a key store.
- **Test:** `LauncherTest.deploymentExamplesUseTls`. The documented commands were run on one machine with a local store; the
  manifest was not applied.
