# Unreleased features

Commit 3ec91b884fd0 holds features that were built on 9733fbdfae7e and that CI refused: retention, legal holds, journeys, a change feed, XML input, keys in an HSM, and
new guides. Main merged it with the `ours` strategy, so none of its files is in the product. It is one commit, since only its tree survived.

Fixing the released bugs comes first. To resume a feature, apply the relevant part of `git diff 9733fbdfae7e 3ec91b884fd0`; a merge would change nothing.
