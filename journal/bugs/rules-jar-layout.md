# Valid rules jars that 0.2.0 ran were unreadable

**Found by** a fixer, a model, who compared the two loaders.

**Symptom.** A jar that starts with a launch script was refused as having no provider. One with an uncompressed entry whose size follows its content
was refused too, and the replay of 0.2.0's entries under it failed with `only DEFLATED entries can have EXT descriptor`.

**Cause.** 0.2.0 read a jar through its central directory. This release read it from memory with `ZipInputStream`, which follows the local headers.

**Fix.** The node reads the file once with `ZipFile`, and repacks its entries in memory for itself and its child JVMs. The identifier and the archived copy remain those of the original bytes.

**Test.** Two cases of `RulesArchiveTest` whose names start with `runsJar`, which failed without the fix.

**Cost.** The node keeps the jar uncompressed in its heap. A jar with a wrong checksum, which 0.2.0 did not verify, is still refused as damaged.
