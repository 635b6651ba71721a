// Package edwards8 adds up multiples of points of the curve edwards25519, eight
// at a time. Checking ed25519 signatures is almost nothing else.
//
// A processor with AVX-512 IFMA multiplies eight pairs of 52-bit numbers in one
// instruction. So every value here is really eight values side by side, each in
// its own slot of a vector register, and every step does the same to all eight.
// That is several times as fast as the curve library, which works on one point
// at a time.
//
// The package has three layers:
//
//   - An element is eight numbers modulo p = 2^255 - 19.
//   - A point is eight points of the curve, with the textbook formulas.
//   - The type sums is eight running totals of points times scalars.
//
// Four functions are written in assembly: add, subtract, multiply and pick. Each
// has a twin in plain Go, to which the tests hold it bit for bit.
//
// Nothing here takes constant time, so it must never be given a secret.
package edwards8
