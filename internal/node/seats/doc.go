// Package seats holds only tests. They change the validators of a network of real processes, while it trades and fails.
package seats
