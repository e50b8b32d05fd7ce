# The upgrade undid the actions of rules that read their jar's metadata

**Found by** the operations tester, a model.

**Symptom.** Rules that read their manifest's version, or list their own jar, had actions acknowledged by 0.2.0. After the upgrade the replay rejected them.

**Cause.** The loader defines classes from memory, so that no result depends on a later read from the disk. It gave them no package attributes and no
code source, also for the entries of 0.2.0.

**Fix.** Packages have the manifest's attributes. For the entries of 0.2.0, the code source and the URLs of resources name the verified file, as they did then.
Classes and `getResourceAsStream` still come from memory.

**Test.** Two cases of `RulesLoaderTest`, which failed without the fix. A third keeps the independence from the file.
