// Package edwards8 adds up multiples of points of the curve edwards25519, eight
// at a time. Checking ed25519 signatures is almost nothing else.
//
// A processor's vector instructions do the same thing to several numbers at once.
// So nearly every value here is really eight values side by side, each in its own
// slot, and every step does the same to all eight. That is two to three times as
// fast as the curve library, which works on one point at a time.
//
// The package has three layers:
//
//   - An element is eight numbers modulo p = 2^255 - 19, as integers (field.go) or as floats (floats.go).
//   - The type points is eight points of the curve, with the textbook formulas (point.go).
//   - Decode and HasSmallOrder are built on those, and are what a caller uses.
//
// Add, subtract, multiply, square and the moves of move.go are written in assembly: with integers for
// AVX-512 IFMA, and with floats for AVX2. Each has a twin in plain Go that is
// easier to read. The tests hold them to their twins, and the arithmetic to big integers.
//
// Nothing here takes constant time, so it must never be given a secret.
package edwards8
