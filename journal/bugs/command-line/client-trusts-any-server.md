# A client sent its token and submits to any server that claimed to lead

- **Scripts:** `clients-2-resent-submit-runs-on-another-cluster`, `leads-K11-token-sent-to-next-listener`.
- **Found by:** A model that tested the clients, and one that reproduced a documented limit.
- **Symptom:** A resent submit ran a second time on another cluster. A listener on a killed coordinator's port received the
  generated token.
- **Cause:** `/ready` identified neither the cluster nor the server.
- **Fix:** `/ready` has a cluster id, which is stored in `coordinators-v1/cluster-id`. A submit stays with the cluster of its
  first request, and a learned URL must have the id of its advertiser. A learned URL, and any URL for a generated token, must
  answer a challenge (`TokenProof`) that names that URL. It then gets a token that only its process accepts, because a port can
  change hands after the probe. Each POST follows a new probe.
- **Rejected:** An unsigned challenge would let anyone test guessed tokens offline. A proof without the URL could be relayed from
  a live standby. Reading the token file at each probe lost the token when the first coordinator stopped
  (`ClosedDefaultsTest.clientKeepsAGeneratedTokenWhenItsCoordinatorStops`).
- **Cost:** One object in the state directory, and four fields in `/ready`. A new client uses a coordinator of an earlier release
  only by a named URL with a given token. A copy of a state directory has the same cluster id.
- **Test:** `LinealClientTest.resendsASubmitToNoOtherCluster` and `sendsNothingToAServerThatNeitherWasNamedNorHasTheToken`,
  `SecurityTest.coordinatorProvesItsTokenOnlyToItsHolderAndForItsOwnUrl`.
