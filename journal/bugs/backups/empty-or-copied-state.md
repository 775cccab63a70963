# A coordinator on an empty mount point, or on a copy of the state

No script. Leads of models that read the code.

| Case | Effect | Fix | Test |
| --- | --- | --- | --- |
| Started while `--state` is unmounted | A new cluster, in which a used submission key runs again | Nothing in an empty directory tells it from a new one, so `StateMounts` records the mount point in the user's state directory. A directory without a log on another file system is refused | `StateMountsTest` |
| Started on a copy | The copy has the cluster id and the heartbeats of the original, so for 3 s it advertised the original's URLs, to which a client then sent its job | A heartbeat is advertised only once it has been seen to be written | `TakeoverPolicyTest.heartbeatInACopiedStateDirectoryIsNotAdvertised` |

**Rejected.** A new cluster id for a copy: a path does not identify a copy on another machine, and a restore must keep the id. A flag to create a cluster would break every documented start.

**Limits.** A coordinator without a persistent home, or on its first start on a machine, has no record. A client that names the URLs of both copies can resend to either.

**Cost.** A new standby names the leader up to 0.8 s later. A deliberate move of `--state` to another, empty file system needs the deletion of the record that the error names.
