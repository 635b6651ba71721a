// Package textfile decodes the files that people edit or pass around, such as a genesis or a receipt.
// It accepts what editors add to them, and its errors name the line and the field. It does no I/O.
package textfile

import (
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Text is a file's contents in UTF-8, without the byte order mark that may say how it was saved.
func Text(file []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), file) // bad bytes are replaced, and are no error
	return text
}
