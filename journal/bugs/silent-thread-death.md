# A full disk stopped the log while the node stayed ready

**Found by** the power tester, a model, from a lead of the storage tester. It filled the disk during a node's first fsync. The node logged nothing, stayed ready and never wrote again.

**Cause.** Three faults met. The log thread stored into a memory-mapped page of `wal.lock`, and a failed page fault is an `InternalError`. The thread caught no `Error`. And ZooKeeper's
`NIOServerCnxnFactory` replaces the JVM's default handler for uncaught exceptions in its static initializer, with one whose logger is off. That hid the death of any thread.

**Fix.** The lock file is written with `pwrite`, and the disk threads report an `Error` like a failed write. A server installs its own default handler after that class has been
initialized, and halts with the thread's name and the cause. Failures of virtual threads, which run one request each, and of the embedded ZooKeeper member are logged instead.

**Tests.** `FileStorageTest.reportsErrorOnDiskThread` failed without the fix. `UncaughtExceptionsTest` covers the new handler.

**Cost.** One system call for each commit. An exception that used to end a background thread unnoticed now ends the process.
