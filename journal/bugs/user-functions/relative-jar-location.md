# A coordinator resolved a relative jar against its own working directory

- **Scripts:** none.
- **Found by:** A model that checked the API's other relative locations.
- **Symptom:** By reading: a relative entry of `jars` in an HTTP request could name another file than the client's.
- **Cause:** Only tables and the warehouse were checked.
- **Fix:** Jars get the same refusal.
- **Cost:** None.
- **Test:** `HttpApiTest`, in its table of invalid requests.
