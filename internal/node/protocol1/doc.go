// Package protocol1 holds only tests. They replay chains that the first release recorded,
// so that no later change can alter the rules of protocol 1 unseen.
package protocol1
