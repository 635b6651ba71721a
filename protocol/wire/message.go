package wire

// MaxGrowth is how many bytes later releases may add to the end of a message between nodes. It is small,
// because a decoded message may keep all of its bytes in memory.
const MaxGrowth = 256

// DecodeMessage is Decode for a message between nodes, which a later release may have given more fields.
// It ignores those, so it must not be used for anything that is hashed, signed or stored as it came.
func DecodeMessage[T any, P Item[T]](b []byte) (*T, error) {
	v, r := new(T), NewReader(b)
	P(v).Read(r)
	if err := r.CloseMessage(); err != nil {
		return nil, err
	}
	return v, nil
}

// CloseMessage is Close for what DecodeMessage would decode.
func (r *Reader) CloseMessage() error {
	if len(r.rest) <= MaxGrowth {
		return r.err
	}
	return r.Close()
}
