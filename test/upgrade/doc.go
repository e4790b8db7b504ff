// Package upgrade opens the files that released versions wrote. testdata/generate.sh made each
// archive with the binary of the commit in its name.
package upgrade
