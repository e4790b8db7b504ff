// Package holds tests the permission hold on real processes.
package holds
