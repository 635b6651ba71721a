// Package decrees tests what decrees do to markets and money, through the matcher, a voter and a disk together.
package decrees
