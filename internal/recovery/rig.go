package recovery

// Messages for a test rig to abuse. A want is a height, as a varint.
const KindWant, KindChunk = kindWant, kindChunk
