# The proxy's `history` leaked a connection for each request

**Found by** an independent model-run test of the clients, on 9733fbdfae7e.

**Symptom.** At 17 requests a second for GS1 identifiers, the proxy used up 1,024 open files, and then refused reads and appends.

**Cause.** The search for other spellings made its own client of the views, whose connection stayed open for 60 s.

**Fix.** The one function that makes such a client returns the proxy's shared one. `TestEveryViewQueryOfAProxyUsesItsConnections` shows it.

**Cost.** None.
