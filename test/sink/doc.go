// Package sink tests `chainlog sink` on real processes and a real PostgreSQL server.
package sink
