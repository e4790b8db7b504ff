# A concurrent `node add` registered a key that no file had

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Of two concurrent `node add` for one name, the one that exited with 0 could leave a node that waited for its registration forever.

**Cause.** Each generated a key. The second to write the directory found `node.key`, assumed that it was its own, and continued.

**Fix.** `NodeFiles.Write` compares an existing key with its own, and refuses another before it changes a file.

**Test.** `TestWriteRefusesADirectoryWithAnotherKey`.

**Cost.** None.

**A second case.** A command that started after the first had written its key took that for an interrupted attempt's. With the same name and another address, both registered the same node, and the later entry changed its address.
On real processes both exited with 0, and in 3 of 5 runs with the first one paused, `node.json` had one address and the registry the other. With different names, the certificate's name refused one of them.
`AddNode` now holds a lock on the key's file: on an existing one from before it reads the registry. `TestConcurrentAddNodeRegistersTheConfiguredAddress` tests that.
