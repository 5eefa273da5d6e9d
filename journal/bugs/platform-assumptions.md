# A node assumed a large machine, an English locale, a `/tmp` that allows programs, a trustworthy `/dev/shm` and no suspension

- State: fixed
- Kind: stalls
- Found by: a review of what the code assumes of its dependencies
- Test: `LauncherTest`, `MarkFolderTest`, `BootClockTest`

| assumed | harm | now |
| --- | --- | --- |
| 6 GiB of heap exist | In a smaller container the node admitted tracks until it was killed. | The launcher caps the heap at 60% of the limit. The JVM's own percentage would also have set the first heap, to 6 GiB on a large machine. |
| Errors are in English | A store with a lost sector was not replaced. | The launcher sets `LANGUAGE=C`, which outranks `LC_ALL`. |
| `/tmp` allows programs | The node did not start. | The build unpacks the native libraries beside the jars. |
| The marks' folder is ours, and a reboot clears it | Another user could plant a mark, and a container could not keep one safely. | Its owner is checked, and it holds the boot's id. |
| `nanoTime` counts all time | After a suspension a node could briefly honour a revoked token. | It goes by `CLOCK_BOOTTIME`. No test suspends a machine. |
| A mapping past a file's end lengthens it | None seen; it is unspecified. | `setLength` |
