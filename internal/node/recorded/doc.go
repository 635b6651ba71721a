// Package recorded holds only tests. They replay the chains that each release recorded,
// so that no later change can alter the rules of a released protocol unseen.
package recorded
