# A concurrent `node add` registered a key that no file had

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Of two concurrent `node add` for one name, the one that exited with 0 could leave a node that waited for its registration forever.

**Cause.** Each generated a key. The second to write the directory found `node.key`, assumed that it was its own, and continued.

**Fix.** `NodeFiles.Write` compares an existing key with its own, and refuses another before it changes a file.

**Test.** `TestWriteRefusesADirectoryWithAnotherKey`.

**Cost.** None.
