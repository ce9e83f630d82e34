# The program of an earlier release unlisted intact rows

**Found by** an independent test of the operator's tools. A script ran the `coreset` program of commit bbe29959 at an upgraded site. It exited with 0, and the catalog then lacked the holder of a registered float16 file, so jobs were refused.

**Cause.** That program cannot read the newer object header, and reported the object as incomplete. Nodes compare protocol versions on their calls to each other, but the coordinator's API did not.

**Fix.** The C++ client sends `coreset-protocol-version`. The two routes that change a holder's records refuse any other value, or none, and name the holder and both versions. Routes with JSON bodies stay open to earlier clients.

**Test.** `CoordinatorTest.HolderOfAnotherProtocolVersionIsRefusedByName`.

**Cost.** One header per request. When the protocol version changes, the programs and wheels on the sites' hosts must be upgraded with the nodes.
