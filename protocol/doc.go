// Package protocol holds, in the packages below it, all that a validator and a
// client must agree on byte for byte. docs/api is the specification,
// and the tests here hold that document to the code.
package protocol
