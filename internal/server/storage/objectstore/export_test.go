package objectstore

// RunOnEachBucket serves the tests of packages that import this one.
var RunOnEachBucket = runOnEachBucket
