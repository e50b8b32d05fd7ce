# The URLs of a rules jar's resources misbehaved

**Found by** the placement and rules tester, a model.

**Symptom.** A URL that was resolved against a resource's URL returned the bytes of that first resource. A URL that went through a `URI` could not be opened.
Directories had no URL, and the code source had no location. All of these worked in 0.2.0.

**Cause.** Resources are [served from memory](damaged-rules-jar.md). Each URL had a handler for one array, and the JVM did not know the protocol.

**Fix.** One registered handler looks up the URL's path in the jar. Directories have URLs, and the code source names the archived file.

**Rejected.** `jar:file:` URLs would make `ServiceLoader` and `ResourceBundle` read the disk again, so later damage to the file could change a result.

**Test.** `RulesLoaderTest.resourceUrlsResolveWithinTheJar` and `RulesProcessPoolTest.codeSourceIsTheFileOfTheJar`. Seven of their eight cases failed without the fix.

**Cost.** The protocol of these URLs is still not `jar`, so a cast to `JarURLConnection` fails. The rules cannot set a `URLStreamHandlerFactory` of their own.
