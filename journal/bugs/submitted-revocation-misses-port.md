# `submit` missed a port that opened while the root keys signed

Found by an independent model-run test of the operator's tools. `shard create` ran between `revoke 'nl/*' --prepare` and `submit`. Every command exited with 0, and the key stayed live in the port. So did a stolen operator key after `rotate 'nl/*' --grant 1`.

- **Cause.** The checks of coverage ran only at `--prepare`, and the file recorded neither the wildcard nor the key.
- **Fix.** The file has a `scope`. After appending, `submit` repeats the checks of `revoke` for the key or, without one, names each shard that the wildcard has gained.
- **Test.** `TestSubmitNamesAShardThatWasCreatedWhileTheRootKeysSigned`.
- **Cost.** An earlier `sign` refuses a file with a `scope`. `submit` needs a majority of the registry for a wildcard, and the `read` permission to check another key.
