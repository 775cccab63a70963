# A warehouse that was created again counted as unmounted

Script: `recheck-76-recreated-warehouse-counts-as-unmounted`. Found by a model that checked [the fix for lost mounts](lost-mount-ended-job.md).

- **Symptom.** After `rm -rf WAREHOUSE && mkdir WAREHOUSE`, a standalone run waited for a mount instead of ending after 20 s.
- **Cause.** `MountedStore` took any ancestor with another inode for an unmount.
- **Fix.** `MountSnapshot` compares the mounts above the directory in `/proc/self/mountinfo`. Device numbers would miss a bind mount.
- **Cost.** Without `/proc`, an unmount counts as a deletion.
- **Test.** `MountedStoreTest.directoryThatIsCreatedAgainIsNoUnmount`. `unmountStaysTransientAfterTheTimeout` now changes a mount table too.
