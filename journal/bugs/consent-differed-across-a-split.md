# A key's consent differed between a port and its country's shard

**Found by** independent model-run tests of writers and of recorded suspicions, on 9733fbdfae7e.

**Symptoms.** A pin for a port without a shard was ignored, so the key signed under a stranger's grant in the country's shard. And a key that had written under
a second operator refused the first operator's new subject in the country's shard, but took it in the port.

**Causes.** Clients selected pins by the shard that they asked, not by the port that the program named. The port never asked the country's shard about a grant from the creator.

**Fix.** A routed request has the port's pins, or else the country's. The country's shard reports with its pins that the key takes no new subject from the creator, and the port applies that.

**Still open.** While the country's shard has no majority, the port accepts the creator's first grant to any key. It cannot tell this key from a new one, and refusing
both would make every enrollment in a port depend on another shard. A pin closes the gap.

**Tests.** `TestPinForAPortWithoutAShardHoldsInTheCountrysShard`, and `TestPortRefusesAGrantFromTheCreatorThatTheKeyRefusesInTheCountrysShard`, whose second half is expected to fail.

**Cost.** A port asks the country's shard before a key's first entry under a grant from the creator, and waits up to 500 ms for it.

**Why no fix is possible.** Let the key get the second operator's grant, and write under it, after the split. Only the country's shard then has either fact. The port's log, the registry and the key's request
are the same as for a new key whose first grant is the creator's, and the documentation promises that this key can write during the outage. Any rule gives both the same answer.
Use from before the split could be inherited, which needs a new section of the state and leaves this case.
